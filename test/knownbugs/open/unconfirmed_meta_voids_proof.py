"""store-1 and store-2 are killed. store-1 runs once under an old copy of meta that is never confirmed, and then under the current
directories. store-2 stays down. store-1 and store-3 must serve the table.

With --control, the intermediate run uses the current directories of meta.
"""
# requires: slow

import time

from harness import wait_until
from reproduction import META_NAMES, run_reproduction


def swap_meta_directories(cluster):
    for name in META_NAMES:
        previous = cluster.get_data_directory(name).rename(cluster.temporary_directory / "previous")
        (cluster.temporary_directory / name).rename(cluster.get_data_directory(name))
        previous.rename(cluster.temporary_directory / name)


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    time.sleep(3)
    cluster.kill_nodes("store-1", "store-2")
    time.sleep(2)
    cluster.copy_meta_directories()
    time.sleep(3)
    for store_names in (["store-1"], ["store-1", "store-3"]):
        cluster.kill_nodes(*cluster.list_node_names())
        if not is_control:
            swap_meta_directories(cluster)
        cluster.try_restart_nodes(*META_NAMES, *store_names, "gateway-1")
    is_readable = wait_until(lambda: cluster.try_sql("SELECT id FROM d.t", 5).error_code is None)
    if not is_readable:
        print(cluster.try_command("cluster", "status").stdout)
    yield "a readable table", f"{is_readable=}", not is_readable


run_reproduction(reproduce_bug)
