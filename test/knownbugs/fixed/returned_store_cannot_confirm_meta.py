"""store-3 of three stores is presumed lost, and returns. RETURN_SECONDS later, store-1 dies and all meta nodes restart.
With a negative value, store-3 returns together with the meta nodes. SQL must resume, at least after the advised commands.

With --control, store-3 is not down for long enough to be presumed lost.
"""
# requires: slow

import os
import time

from harness import wait_until
from reproduction import META_NAMES, run_reproduction

RETURN_SECONDS = int(os.environ.get("RETURN_SECONDS", "-1"))


def reproduce_bug(cluster, is_control):
    os.environ["RANGEFILL_STORE_LOST_TIMEOUT"] = "5m" if is_control else "10s"
    cluster.start_with_database("--zones", "3").run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.kill_nodes("store-3")
    time.sleep(18)
    if RETURN_SECONDS >= 0:
        cluster.try_restart_nodes("store-3")
        time.sleep(RETURN_SECONDS)
    cluster.kill_nodes("store-1", "store-3", *META_NAMES)
    cluster.try_restart_nodes("store-3", *META_NAMES)

    def can_write():
        return wait_until(lambda: cluster.try_sql("REPLACE INTO d.t VALUES (2)", 5).error_code is None, 18)

    is_writable = can_write()
    yield "a write with two of three stores", f"{is_writable=}", not is_writable
    if is_writable:
        return
    print(cluster.try_command("cluster", "status").stdout)
    for arguments in [("cluster", "remove-node", "store-1"), ("range", "recover"), ("range", "recover", "--accept-loss-of", "store-1")]:
        process = cluster.try_command(*arguments, timeout_seconds=30)
        print(arguments, process.returncode, process.stdout, process.stderr)
    is_writable = can_write()
    yield "a write after the advised commands", f"{is_writable=}", not is_writable


run_reproduction(reproduce_bug)
