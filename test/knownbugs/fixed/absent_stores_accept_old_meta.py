"""A database is dropped while two of three stores are stopped. Those stores then confirm an older copy of meta, which lists the database.

With --control, all stores run during DROP DATABASE, so they refuse the copy.
"""
# requires: slow

import time

from harness import wait_until
from reproduction import META_NAMES, run_reproduction
from store_majority import run_with_required_stores


def reproduce_bug(cluster, is_control):
    cluster.start_with_database()
    if not is_control:
        cluster.kill_nodes("store-2", "store-3")
    time.sleep(5)
    cluster.copy_meta_directories()
    run_with_required_stores(cluster, "DROP DATABASE d", "store-2")
    cluster.restore_meta_directories()
    cluster.try_restart_nodes(*META_NAMES, "store-2", "store-3", "gateway-1")
    is_listed = wait_until(lambda: cluster.try_sql("USE d", 5).error_code is None)
    yield "no database", f"is_listed={is_listed}", is_listed


run_reproduction(reproduce_bug)
