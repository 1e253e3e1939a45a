"""accept-old-disk renames a table to incomplete_ID although a current store has all its rows, and no row is lost.

Only store-1 is copied, during a rewrite. --control copies it after the rewrite.
"""
# requires: slow
import shutil
import subprocess
import time

from harness import insert_rows, require_condition, start_thread
from reproduction import run_reproduction
from upgrades_support import set_row_limit

ROW_COUNT = 3000


def finish_jobs(cluster):
    set_row_limit(cluster, 0)
    require_condition(lambda: not cluster.open_connection().run_sql("SELECT 1 FROM rangefill.jobs WHERE state <> 'succeeded'").rows, "only successful jobs")


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)")
    insert_rows(root, "t", ROW_COUNT, str)
    set_row_limit(cluster, 300)
    start_thread(root.try_statement, "ALTER TABLE t FORCE")
    time.sleep(3)
    if is_control:
        finish_jobs(cluster)
    directory, copy = cluster.get_data_directory("store-1"), cluster.temporary_directory / "store-1"
    cluster.run_command("cluster", "stop-node", "store-1")
    subprocess.run(["cp", "-a", directory, copy], check=True)
    cluster.try_restart_nodes("store-1")
    finish_jobs(cluster)
    time.sleep(2)
    cluster.kill_nodes("store-1", "store-2")
    shutil.rmtree(directory)
    copy.rename(directory)
    start_thread(cluster.try_restart_nodes, "store-1")
    require_condition(lambda: "accept-old-disk" in cluster.try_command("cluster", "status").stdout, "`cluster status` to name accept-old-disk", 30)
    cluster.run_command("cluster", "accept-old-disk", "store-1")
    cluster.try_restart_nodes("store-2")
    name = str(cluster.try_sql("SHOW TABLES FROM d"))
    row_count = str(cluster.try_sql(f"SELECT COUNT(*) FROM d.{name}"))
    yield f"table t with row_count={ROW_COUNT}", f"table {name} with row_count={row_count}", (name, row_count) != ("t", str(ROW_COUNT))


run_reproduction(reproduce_bug)
