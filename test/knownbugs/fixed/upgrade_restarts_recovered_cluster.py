"""In a cluster that d859ed1e has once recovered with recover-meta, the first upgraded meta leader restarts all stores and gateways at once.

Only the meta nodes are upgraded, one at a time. --control omits the earlier recover-meta.
"""
# requires: slow d859ed1e
import threading
import time

from harness import require_condition, start_thread
from operator_support import recover_meta, retry_refused_recovery, select_survivor
from reproduction import META_NAMES, run_reproduction
from upgrades_support import start_previous_release, upgrade_nodes, use_binary

RELEASE_VARIABLE = "RANGEFILL_VERSION_7_BINARY"
MAX_STALL_SECONDS = 1.5


def measure_max_stall(cluster, stop_event):
    """Returns the longest time between two successful inserts, each on a new connection, and the number of failures."""
    max_stall_seconds, failure_count, success_time = 0, 0, time.monotonic()
    while not stop_event.wait(0.02):
        if cluster.try_sql("INSERT INTO d.t VALUES ()").error_code is None:
            max_stall_seconds, success_time = max(max_stall_seconds, time.monotonic() - success_time), time.monotonic()
        else:
            failure_count += 1
    return max(max_stall_seconds, time.monotonic() - success_time), failure_count


def count_registrations(cluster):
    return sum(path.read_text().count("registered the disk") for path in cluster.directory.glob("log*/store-*"))


def reproduce_bug(cluster, is_control):
    start_previous_release(cluster, variable_name=RELEASE_VARIABLE).run_sql("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)")
    if not is_control:
        with use_binary(cluster, RELEASE_VARIABLE):
            recover_meta(cluster, select_survivor(cluster, is_paused=False))
            require_condition(cluster.try_start_nodes, "three meta nodes")
            cluster.stop_nodes()
            cluster.start_nodes()
    time.sleep(3)
    transaction = cluster.open_connection()
    transaction.run_sql("BEGIN", "INSERT INTO t VALUES ()")
    registration_count = count_registrations(cluster)
    stop_event = threading.Event()
    probe = start_thread(measure_max_stall, cluster, stop_event)
    upgrade_nodes(cluster, *META_NAMES)
    time.sleep(8)
    stop_event.set()
    stall_seconds, failure_count = probe.result()
    commit = transaction.try_statement("COMMIT")
    restart_count = count_registrations(cluster) - registration_count
    yield "no store restarts", f"restart_count={restart_count}", restart_count > 0
    yield f"no failed insert, and no stall over {MAX_STALL_SECONDS} s", f"stall_seconds={stall_seconds:.1f} failure_count={failure_count}", failure_count > 0 or stall_seconds > MAX_STALL_SECONDS
    yield "a transaction on a gateway that is not upgraded commits", commit, commit.error_code is not None


run_reproduction(retry_refused_recovery(reproduce_bug))
