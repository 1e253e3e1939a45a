"""accept-old-disk names a half-filled parent table, but serves it under its name if a job is changing its child.

--control starts no job on the child.
"""
# requires: slow
import time

from harness import insert_rows, require_condition, start_thread
from operator_support import STORE_NAMES, accept_old_disks, copy_directories
from reproduction import run_reproduction
from upgrades_support import set_row_limit

ROW_COUNT = 3000


def count_unfinished_jobs(cluster):
    return len(cluster.open_connection().run_sql("SELECT 1 FROM rangefill.jobs WHERE state <> 'succeeded'").rows)


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE parent (id INT PRIMARY KEY)", "CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parent (id))")
    for table in ("parent", "child"):
        insert_rows(root, table, ROW_COUNT, str)
    set_row_limit(cluster, 300)
    start_thread(root.try_statement, "ALTER TABLE parent FORCE")
    time.sleep(3)
    copy_directories(cluster, STORE_NAMES)
    set_row_limit(cluster, 0)
    require_condition(lambda: count_unfinished_jobs(cluster) == 0, "only successful jobs")
    if not is_control:
        set_row_limit(cluster, 100)
        start_thread(cluster.open_connection().try_statement, "ALTER TABLE child FORCE")
        require_condition(lambda: count_unfinished_jobs(cluster) == 1, "the rewrite of child")
    time.sleep(3)
    accept_old_disks(cluster)
    result = cluster.try_sql("SELECT COUNT(*) FROM d.parent", timeout_seconds=8)
    yield f"row_count={ROW_COUNT}, or no answer", result, result.error_code is None and str(result) != str(ROW_COUNT)
    require_condition(lambda: str(cluster.try_sql("SELECT COUNT(*) FROM rangefill.jobs WHERE state NOT IN ('succeeded', 'rolled_back')")) == "0", "only finished jobs")
    parent_name = str(cluster.try_sql("SELECT referenced_table_name FROM information_schema.referential_constraints"))
    yield "a foreign key to the renamed table", parent_name, not parent_name.startswith("incomplete_")
    results = [str(cluster.try_sql(statement)) for statement in (f"RENAME TABLE d.{parent_name} TO d.parent", "INSERT INTO d.child VALUES (-1)")]
    yield "OK, and then error 1452", results, results[0] != "OK" or "1452" not in results[1]


run_reproduction(reproduce_bug)
