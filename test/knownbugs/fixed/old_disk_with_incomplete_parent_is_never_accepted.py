"""accept-old-disk always fails if an incomplete table is a parent, its new name is in use, or a job is changing its child.

--control takes the copies after the rewrites.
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


def finish_jobs(cluster):
    set_row_limit(cluster, 0)
    require_condition(lambda: count_unfinished_jobs(cluster) == 0, "only successful jobs")


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE parent (id INT PRIMARY KEY)", "CREATE TABLE busy_parent (id INT PRIMARY KEY)", "CREATE TABLE incomplete_1 (id INT PRIMARY KEY)")
    for parent, child in (("parent", "child"), ("busy_parent", "busy_child")):
        root.run_sql(f"CREATE TABLE {child} (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES {parent} (id))")
        insert_rows(root, parent, ROW_COUNT, str)
        insert_rows(root, child, ROW_COUNT, str)
    set_row_limit(cluster, 300)
    for table in ("parent", "busy_parent"):
        start_thread(cluster.open_connection().try_statement, f"ALTER TABLE {table} FORCE")
    time.sleep(4)
    if is_control:
        finish_jobs(cluster)
    copy_directories(cluster, STORE_NAMES)
    finish_jobs(cluster)
    set_row_limit(cluster, 100)
    start_thread(cluster.open_connection().try_statement, "ALTER TABLE busy_child FORCE")
    require_condition(lambda: count_unfinished_jobs(cluster) == 1, "the rewrite of busy_child")
    time.sleep(3)
    accept_old_disks(cluster)
    parent_name = "parent" if is_control else "incomplete_1_2"
    definition = str(cluster.try_sql("SHOW CREATE TABLE d.child"))
    yield f"child references {parent_name}", definition, f"REFERENCES `{parent_name}`" not in definition
    row_count = str(cluster.try_sql("SELECT COUNT(*) FROM d.child"))
    yield f"child has row_count={ROW_COUNT}", row_count, row_count != str(ROW_COUNT)
    definition = str(cluster.try_sql("SHOW CREATE TABLE d.busy_child"))
    name_prefix = "busy_parent" if is_control else "incomplete_"
    yield f"busy_child references {name_prefix}", definition, f"REFERENCES `{name_prefix}" not in definition


run_reproduction(reproduce_bug)
