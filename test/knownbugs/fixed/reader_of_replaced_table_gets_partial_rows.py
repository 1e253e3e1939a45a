"""accept-old-disk marks only the current keyspace of a table, so an open transaction reads the partial rows of a table that was rewritten again or dropped before the command.

--control omits that rewrite and that drop.
"""
# requires: slow
import shutil
import signal
import subprocess
import time

from harness import insert_rows, require_condition, start_thread
from operator_support import STORE_NAMES
from reproduction import run_reproduction
from upgrades_support import set_row_limit

ROW_COUNT = 1500
STATEMENT_BY_TABLE = {"rewritten": "ALTER TABLE rewritten FORCE", "dropped": "DROP TABLE dropped"}


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    for table in STATEMENT_BY_TABLE:
        root.run_sql(f"CREATE TABLE {table} (id INT PRIMARY KEY)")
        insert_rows(root, table, ROW_COUNT, str)
    set_row_limit(cluster, 300)
    rewrites = [start_thread(cluster.open_connection().run_sql, f"ALTER TABLE {table} FORCE") for table in STATEMENT_BY_TABLE]
    time.sleep(3)
    cluster.send_signal(signal.SIGSTOP, *STORE_NAMES)
    time.sleep(0.2)  # SIGSTOP is asynchronous.
    subprocess.run(["cp", "-a", *map(cluster.get_data_directory, STORE_NAMES), cluster.temporary_directory], check=True)
    cluster.send_signal(signal.SIGCONT, *STORE_NAMES)
    set_row_limit(cluster, 0)
    for rewrite in rewrites:
        rewrite.result()
    readers = {table: cluster.open_connection(timeout_seconds=30) for table in STATEMENT_BY_TABLE}
    for table, reader in readers.items():
        reader.run_sql("BEGIN", f"SELECT COUNT(*) FROM {table}")
    if not is_control:
        root.run_sql(*STATEMENT_BY_TABLE.values())
    time.sleep(2)
    cluster.kill_nodes(*STORE_NAMES)
    for name in STORE_NAMES:
        shutil.rmtree(cluster.get_data_directory(name))
        (cluster.temporary_directory / name).rename(cluster.get_data_directory(name))
    start_thread(cluster.try_restart_nodes, *STORE_NAMES)
    require_condition(lambda: "accept-old-disk" in cluster.try_command("cluster", "status").stdout, "`cluster status` to name accept-old-disk")
    time.sleep(3)
    cluster.run_command("cluster", "accept-old-disk", *STORE_NAMES)
    counts = {table: start_thread(reader.try_statement, f"SELECT COUNT(*) FROM {table}") for table, reader in readers.items()}
    for table, count in counts.items():
        result = count.result()
        yield f"an error, or row_count={ROW_COUNT} in {table}", result, result.error_code is None and str(result) != str(ROW_COUNT)


run_reproduction(reproduce_bug)
