"""Two stores are added while two of three are stopped, and acknowledge a CREATE DATABASE with the third. The stopped stores then confirm an older copy of meta.

With --control, all stores run, so they refuse the copy.
"""
# requires: slow

from harness import wait_until
from reproduction import META_NAMES, run_reproduction
from store_majority import run_with_required_stores


def reproduce_bug(cluster, is_control):
    cluster.start_with_database()
    if not is_control:
        cluster.kill_nodes("store-2", "store-3")
    cluster.copy_meta_directories()
    for _ in range(2):
        cluster.run_command("cluster", "add-node", "--role", "store")
    run_with_required_stores(cluster, "CREATE DATABASE newer", "store-2")
    cluster.restore_meta_directories()
    cluster.try_restart_nodes(*META_NAMES, "store-2", "store-3", "gateway-1")
    is_served = wait_until(lambda: cluster.try_sql("USE d", 5).error_code is None, 15)
    yield "no SQL from the copy", f"is_served={is_served}", is_served


run_reproduction(reproduce_bug)
