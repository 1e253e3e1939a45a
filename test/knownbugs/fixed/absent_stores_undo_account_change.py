"""An account is dropped while two of three stores are stopped. Those stores then confirm an older copy of meta, and the account logs in.

With --control, all stores run during DROP USER, so they refuse the copy.
"""
# requires: slow

import time

from harness import wait_until
from reproduction import META_NAMES, run_reproduction
from store_majority import run_with_required_stores


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE USER former IDENTIFIED BY 'test'")
    if not is_control:
        cluster.kill_nodes("store-2", "store-3")
    time.sleep(5)
    cluster.copy_meta_directories()
    run_with_required_stores(cluster, "DROP USER former", "store-2")
    cluster.restore_meta_directories()
    cluster.try_restart_nodes(*META_NAMES, "store-2", "store-3", "gateway-1")
    is_admitted = wait_until(lambda: cluster.try_sql("SELECT 1", 5, user="former", password="test").error_code is None)
    yield "a refused login", f"is_admitted={is_admitted}", is_admitted


run_reproduction(reproduce_bug)
