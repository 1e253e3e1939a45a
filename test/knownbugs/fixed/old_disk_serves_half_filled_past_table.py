"""After accept-old-disk of copies from during a rewrite, AS OF reads the half-filled rows of a table that was dropped with a retention.

All rows precede the copies and never change. --control takes the copies after the rewrite has ended.
"""
# requires: slow
import time

from backups_support import get_server_time
from harness import insert_rows, require_condition, start_thread
from operator_support import STORE_NAMES, accept_old_disks, copy_directories
from reproduction import run_reproduction
from upgrades_support import set_row_limit, wait_for_progress

ROW_COUNT = 3000


def finish_rewrite(cluster):
    set_row_limit(cluster, 0)
    require_condition(lambda: str(cluster.try_sql("SELECT state FROM rangefill.jobs WHERE kind = 'table_change'")) == "succeeded", "the end of the rewrite")


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE orders (id INT PRIMARY KEY, amount INT)")
    insert_rows(root, "orders", ROW_COUNT, lambda row_id: f"{row_id}, {row_id}")
    cluster.run_command("backup", "retain", "--table", "d.orders", "--for", "1h")
    set_row_limit(cluster, 100)
    start_thread(cluster.try_sql, "ALTER TABLE d.orders FORCE", 100)
    wait_for_progress(cluster, "table_change")
    if is_control:
        finish_rewrite(cluster)
    copy_directories(cluster, STORE_NAMES)
    finish_rewrite(cluster)
    root = cluster.open_connection()
    query = f"SELECT COUNT(*) FROM d.orders AS OF TIMESTAMP '{get_server_time(root)}'"
    root.run_sql("DROP TABLE orders")
    assert str(root.run_sql(query)) == str(ROW_COUNT), f"expected row_count={ROW_COUNT} before the loss"
    time.sleep(2)
    accept_old_disks(cluster)
    result = cluster.try_sql(query)
    yield f"{ROW_COUNT} rows, or an error", result, result.error_code is None and str(result) != str(ROW_COUNT)


run_reproduction(reproduce_bug)
