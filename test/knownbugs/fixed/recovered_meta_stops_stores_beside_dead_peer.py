"""recover-meta restarts the running stores. Without a writable /dev/shm they then have no proof, and wait for a dead peer.

--control leaves /dev/shm writable.
"""
# requires: slow root unshare
import shutil
import subprocess
import time

from harness import wait_until
from operator_support import select_survivor
from reproduction import META_NAMES, run_reproduction


def reproduce_bug(cluster, is_control):
    if not is_control:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "tmpfs", "/dev/shm"], check=True)
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    survivor_name = select_survivor(cluster, is_paused=False)
    cluster.kill_nodes(*META_NAMES, "store-3")
    for name in set(META_NAMES) - {survivor_name}:
        shutil.rmtree(cluster.get_data_directory(name))
    subprocess.run([cluster.binary, "cluster", "recover-meta", "--data-dir", cluster.get_data_directory(survivor_name), "--accept-data-loss"], check=True, capture_output=True)
    cluster.try_restart_nodes(survivor_name)
    time.sleep(6)
    is_writable = wait_until(lambda: cluster.try_sql("REPLACE INTO d.t VALUES (2)", timeout_seconds=5).error_code is None, 20)
    yield "two of three stores serve", f"is_writable={is_writable}", not is_writable


run_reproduction(reproduce_bug, namespace_flag="--mount")
