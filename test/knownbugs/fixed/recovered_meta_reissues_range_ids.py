"""recover-meta continues from a survivor that has missed the range ids of a split, and issues them again for a split of another table.

The stores must refuse the survivor, whose acceptance skips ids. --control does not pause it.
"""
# requires: slow
import time

from harness import insert_rows, require_condition
from operator_support import STORE_NAMES, SurvivorRefusedError, recover_meta, select_survivor
from reproduction import run_reproduction

ROW_COUNT = 3000
TABLES = ("orders", "customers")


def check_tables(cluster, description):
    for table in TABLES:
        row_count = str(cluster.try_sql(f"SELECT COUNT(*) FROM d.{table}", timeout_seconds=6))
        yield f"{description}: {ROW_COUNT} rows in {table}", row_count, row_count != str(ROW_COUNT)
    dead_names = [name for name in STORE_NAMES if not cluster.get_pid(name)]
    yield f"{description}: no store has exited", dead_names, bool(dead_names)


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    for table in TABLES:
        root.run_sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, v INT)")
        insert_rows(root, table, ROW_COUNT, lambda row_id: f"{row_id}, {row_id}")
    survivor_name = select_survivor(cluster, is_paused=not is_control)
    cluster.run_command("range", "split", "--table", "d.orders", "--count", "4")
    try:
        recover_meta(cluster, survivor_name)
    except SurvivorRefusedError:
        require_condition(lambda: cluster.try_command("cluster", "accept-old-meta").returncode == 0, "exit status 0 of accept-old-meta")
    # The gateway restarts by itself.
    require_condition(lambda: cluster.try_sql("CREATE DATABASE IF NOT EXISTS after_recovery").error_code is None, "a serving gateway")
    split = cluster.try_command("range", "split", "--table", "d.customers", "--count", "4", timeout_seconds=8)
    yield "exit status 0 of the second split", f"{split.returncode} {split.stderr[-200:]}", split.returncode != 0
    time.sleep(2)
    yield from check_tables(cluster, "after the second split")
    cluster.kill_nodes(*STORE_NAMES)
    cluster.try_command("cluster", "start", timeout_seconds=12)
    yield from check_tables(cluster, "after a restart of the stores")


run_reproduction(reproduce_bug)
