"""store-3 misses a write. Earlier copies of meta, store-1 and store-2 run once beside it, and stay unconfirmed (3 of 7 stores).
All nodes then return to their current directories, except that store-1 keeps the copy and store-2 stays down. The range must wait.

With --control, the copies are not started in between.
"""
# requires: slow
import os
import signal
import subprocess
import time

from harness import wait_until
from meta_files import find_log_lines
from reproduction import META_NAMES, run_reproduction

REPLICA_NAMES = ["store-1", "store-2", "store-3"]


def swap_directories(cluster, names):
    for name in names:
        previous = cluster.get_data_directory(name).rename(cluster.temporary_directory / "previous")
        (cluster.temporary_directory / name).rename(cluster.get_data_directory(name))
        previous.rename(cluster.temporary_directory / name)


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database("--stores", os.environ.get("STORE_COUNT", "7"))
    connection.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    for descriptor in cluster.list_ranges():
        cluster.run_command("range", "move", str(descriptor["id"]), "--to", ",".join(REPLICA_NAMES))
    time.sleep(5)
    names = [*META_NAMES, "store-1", "store-2"]
    cluster.send_signal(signal.SIGSTOP, *names)
    time.sleep(0.2)
    subprocess.run(["cp", "-a", *map(cluster.get_data_directory, names), cluster.temporary_directory], check=True)
    cluster.kill_nodes("store-3")
    cluster.send_signal(signal.SIGCONT, *names)
    connection.run_sql("INSERT INTO t VALUES (2)")
    time.sleep(5)
    cluster.kill_nodes(*cluster.list_node_names())
    swap_directories(cluster, names)
    if not is_control:
        cluster.try_restart_nodes(*names, "store-3")
        time.sleep(25)
        cluster.kill_nodes(*names, "store-3")
    swap_directories(cluster, [*META_NAMES, "store-2"])
    cluster.try_restart_nodes(*[name for name in cluster.list_node_names() if name != "store-2"])
    wait_until(lambda: cluster.try_sql("SELECT id FROM d.t", 5).error_code is None, 15)
    result = cluster.try_sql("SELECT id FROM d.t", 5)
    print(cluster.try_command("cluster", "status").stdout, *find_log_lines(cluster, "reason=", "store-[13]"), sep="\n")
    yield "ids 1 and 2, or no answer", result, result.error_code is None and str(result) != "1 | 2"


run_reproduction(reproduce_bug)
