"""accept-old-disk must rename a table if the only serving store has also missed the end of its rewrite.

store-1 is copied during the rewrite, store-3 is down from then until after it, and store-2 is dead at the command. --control copies after the rewrite, and keeps store-3 running.
"""
# requires: slow
import shutil
import subprocess
import time

from harness import insert_rows, require_condition, start_thread
from reproduction import run_reproduction
from upgrades_support import set_row_limit

ROW_COUNT = 3000


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)")
    insert_rows(root, "t", ROW_COUNT, str)
    if is_control:
        root.run_sql("ALTER TABLE t FORCE")
    else:
        set_row_limit(cluster, 300)
        start_thread(root.try_statement, "ALTER TABLE t FORCE")
    time.sleep(3)
    directory, copy = cluster.get_data_directory("store-1"), cluster.temporary_directory / "store-1"
    cluster.run_command("cluster", "stop-node", "store-1")
    subprocess.run(["cp", "-a", directory, copy], check=True)
    cluster.try_restart_nodes("store-1")
    if not is_control:
        cluster.kill_nodes("store-3")
    set_row_limit(cluster, 0)
    require_condition(lambda: not cluster.open_connection().run_sql("SELECT 1 FROM rangefill.jobs WHERE state <> 'succeeded'").rows, "only successful jobs")
    time.sleep(2)
    cluster.kill_nodes("store-1", "store-2")
    shutil.rmtree(directory)
    copy.rename(directory)
    time.sleep(4)
    start_thread(cluster.try_restart_nodes, "store-1", *[] if is_control else ["store-3"])
    require_condition(lambda: "accept-old-disk" in cluster.try_command("cluster", "status").stdout, "`cluster status` to name accept-old-disk", 30)
    time.sleep(3)
    cluster.run_command("cluster", "accept-old-disk", "store-1")
    name = str(cluster.try_sql("SHOW TABLES FROM d"))
    expected_prefix = "t" if is_control else "incomplete_"
    yield f"a table whose name starts with {expected_prefix}", name, not name.startswith(expected_prefix)


run_reproduction(reproduce_bug)
