"""The loss of two of three stores is accepted, and a database is dropped. Meta is restored from before that, and the removed stores
start again without the third. They confirm the copy, which lists the database.

With --control, the third store starts instead of them, and refuses the copy.
"""
# requires: slow

import time

from harness import wait_until
from reproduction import META_NAMES, run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    cluster.kill_nodes("store-2", "store-3")
    time.sleep(5)
    cluster.copy_meta_directories()
    cluster.run_command("range", "recover", "--accept-loss-of", "store-2,store-3")
    root.run_sql("DROP DATABASE d")
    cluster.restore_meta_directories()
    cluster.try_restart_nodes(*META_NAMES, *(["store-1"] if is_control else ["store-2", "store-3"]), "gateway-1")
    is_listed = wait_until(lambda: cluster.try_sql("USE d", 5).error_code is None, 15)
    yield "no database", f"is_listed={is_listed}", is_listed


run_reproduction(reproduce_bug)
