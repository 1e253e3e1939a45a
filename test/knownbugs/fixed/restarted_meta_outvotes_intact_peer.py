"""One bit flips in the file of a stopped meta node. It restarts, sends a snapshot to a lagging node, and the two outvote the intact one.

With --control, the file stays intact.
"""
# requires: slow

import shutil
import time

from harness import start_thread, wait_until
from reproduction import run_reproduction


def cycle_named_lock(cluster, index):
    connection = cluster.open_connection()
    for _ in range(200):
        connection.run_sql(f"SELECT GET_LOCK('lock_{index}', 5)", f"SELECT RELEASE_LOCK('lock_{index}')")


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY, label VARCHAR(20) DEFAULT 'default_0')")
    cluster.kill_nodes("meta-3")
    time.sleep(4)
    for client in [start_thread(cycle_named_lock, cluster, index) for index in range(40)]:
        client.result()
    cluster.kill_nodes("meta-1", "meta-2")
    if not is_control:
        path = next(cluster.get_data_directory("meta-1").rglob("snap/db"))
        path.write_bytes(path.read_bytes().replace(b"default_0", b"default_1"))
    restart = start_thread(cluster.try_restart_nodes, "meta-1", "meta-3")
    wait_until(restart.done, 10)
    start_thread(cluster.try_restart_nodes, "meta-2")
    time.sleep(10)
    is_running = bool(cluster.get_pid("meta-2"))
    yield "meta-2 keeps running", f"is_running={is_running}", not is_running
    if not is_running:
        cluster.try_restart_nodes("meta-2")
    cluster.try_restart_nodes("gateway-1")
    cluster.try_sql("INSERT INTO d.t (id) VALUES (1)")
    actual = str(cluster.try_sql("SELECT label FROM d.t"))
    yield "default_0", actual, actual != "default_0"
    cluster.kill_nodes("meta-3")
    shutil.rmtree(cluster.get_data_directory("meta-3"))
    is_repaired = wait_until(cluster.try_start_nodes, 90)
    yield "a ready cluster after meta-3 rejoins", f"is_repaired={is_repaired}", not is_repaired


run_reproduction(reproduce_bug)
