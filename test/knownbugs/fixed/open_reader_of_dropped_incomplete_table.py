"""After accept-old-disk has renamed a half-filled table, and the operator has dropped or renamed it, an older transaction reads its partial rows under the former name.

--control leaves the tables as incomplete_ID.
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
STATEMENT_BY_TABLE = {"dropped": "DROP TABLE {name}", "truncated": "TRUNCATE TABLE {name}", "renamed": "RENAME TABLE {name} TO damaged"}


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
    reader_by_table = {table: cluster.open_connection(timeout_seconds=20) for table in STATEMENT_BY_TABLE}
    for table, reader in reader_by_table.items():
        reader.run_sql("BEGIN", f"SELECT COUNT(*) FROM {table}")
    time.sleep(2)
    cluster.kill_nodes(*STORE_NAMES)
    for name in STORE_NAMES:
        shutil.rmtree(cluster.get_data_directory(name))
        (cluster.temporary_directory / name).rename(cluster.get_data_directory(name))
    start_thread(cluster.try_restart_nodes, *STORE_NAMES)
    require_condition(lambda: "accept-old-disk" in cluster.try_command("cluster", "status").stdout, "`cluster status` to name accept-old-disk")
    time.sleep(3)
    cluster.run_command("cluster", "accept-old-disk", *STORE_NAMES)
    table_names = str(root.run_sql("SHOW TABLES"))
    for table_id, (table, statement) in enumerate(STATEMENT_BY_TABLE.items(), 1):
        if f"incomplete_{table_id}" not in table_names:
            continue
        if not is_control:
            root.run_sql(statement.format(name=f"incomplete_{table_id}"))
        result = reader_by_table[table].try_statement(f"SELECT COUNT(*) FROM {table}")
        yield f"an error, or row_count={ROW_COUNT} for table {table}", f"{result}; tables after the command: {table_names}", result.error_code is None and str(result) != str(ROW_COUNT)


run_reproduction(reproduce_bug)
