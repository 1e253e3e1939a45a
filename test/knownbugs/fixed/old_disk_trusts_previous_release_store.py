"""accept-old-disk takes a store of 23a1ea9f, which cannot report an unsealed range, for one that has all rows of a rewritten table.

store-1 is copied during the rewrite, store-3 is down from then until after it, and store-2 is dead at the command.
All nodes but store-3 are upgraded. --control upgrades store-3 too.
"""
# requires: slow 23a1ea9f
import contextlib
import shutil
import subprocess
import time

from harness import insert_rows, require_condition, start_thread, wait_until
from reproduction import run_reproduction
from upgrades_support import set_row_limit, start_previous_release, upgrade_nodes, use_binary

ROW_COUNT = 3000


def reproduce_bug(cluster, is_control):
    root = start_previous_release(cluster, variable_name="RANGEFILL_RELEASED_BINARY")
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)")
    insert_rows(root, "t", ROW_COUNT, str)
    upgrade_nodes(cluster, "meta-1", "meta-2", "meta-3", "store-1", "store-2", *["store-3"] if is_control else [])
    set_row_limit(cluster, 300)
    start_thread(root.try_statement, "ALTER TABLE t FORCE")
    time.sleep(4)
    directory, copy = cluster.get_data_directory("store-1"), cluster.temporary_directory / "store-1"
    cluster.run_command("cluster", "stop-node", "store-1")
    subprocess.run(["cp", "-a", directory, copy], check=True)
    cluster.try_restart_nodes("store-1")
    cluster.kill_nodes("store-3")
    set_row_limit(cluster, 0)
    require_condition(lambda: not cluster.open_connection().run_sql("SELECT 1 FROM rangefill.jobs WHERE state <> 'succeeded'").rows, "only successful jobs")
    time.sleep(2)
    cluster.kill_nodes("store-1", "store-2")
    shutil.rmtree(directory)
    copy.rename(directory)
    time.sleep(4)
    with contextlib.nullcontext() if is_control else use_binary(cluster, "RANGEFILL_RELEASED_BINARY"):
        start_thread(cluster.try_restart_nodes, "store-3")
        require_condition(lambda: cluster.get_pid("store-3"), "a process of store-3")
    start_thread(cluster.try_restart_nodes, "store-1")
    require_condition(lambda: "accept-old-disk" in cluster.try_command("cluster", "status").stdout, "`cluster status` to name accept-old-disk", 30)
    time.sleep(3)
    output = cluster.run_command("cluster", "accept-old-disk", "store-1")
    time.sleep(3)
    cluster.run_command("cluster", "remove-node", "store-2")  # The next step of `cluster status`.
    name = str(cluster.try_sql("SHOW TABLES FROM d"))
    wait_until(lambda: cluster.try_sql(f"SELECT COUNT(*) FROM d.{name}", 3).error_code is None, 20)
    row_count = cluster.try_sql(f"SELECT COUNT(*) FROM d.{name}", 3)
    yield (f"a table whose name starts with incomplete_, or row_count={ROW_COUNT}", f"table {name} with row_count={row_count} after {output[:100]!r}",
           name == "t" and row_count.error_code is None and str(row_count) != str(ROW_COUNT))


run_reproduction(reproduce_bug)
