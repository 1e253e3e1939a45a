"""One flipped bit in one meta node's consistent_index makes it apply nothing. It still votes, and once it leads, all SQL stops.

--control flips no bit.
"""
# requires: slow
import signal
import time

from harness import start_thread, wait_until
from meta_files import find_consistent_index, find_log_lines, flip_bits, get_database_path, get_leader_name
from reproduction import META_NAMES, run_reproduction

OUTAGE_SECONDS = 40
MAX_ELECTION_COUNT = 8


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    damaged_name = next(name for name in META_NAMES if name != get_leader_name(cluster))
    cluster.kill_nodes(damaged_name)
    path = get_database_path(cluster, damaged_name)
    if not is_control:
        flip_bits(path, find_consistent_index(path) + 4, 1)
    start_thread(cluster.try_restart_nodes, damaged_name)
    time.sleep(4)
    for election_count in range(1, MAX_ELECTION_COUNT + 1):  # noqa: B007
        leader_name = get_leader_name(cluster)
        cluster.send_signal(signal.SIGSTOP, leader_name)
        time.sleep(2)
        cluster.send_signal(signal.SIGCONT, leader_name)
        is_serving = wait_until(lambda: cluster.try_sql("REPLACE INTO d.t VALUES (2)", timeout_seconds=3).error_code is None, OUTAGE_SECONDS)
        if not is_serving:
            print("\n".join(find_log_lines(cluster, "ERROR|WARN", damaged_name)[-3:]))
            break
        time.sleep(1)
    running_count = sum(cluster.get_pid(name) is not None for name in META_NAMES)
    yield (f"two intact meta nodes serve within {OUTAGE_SECONDS} s of an election",
           f"is_serving={is_serving} after election_count={election_count}, with running_meta_count={running_count}", not is_serving)


run_reproduction(reproduce_bug)
