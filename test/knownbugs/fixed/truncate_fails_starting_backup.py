"""A backup fails if its snapshot falls between the timestamp of a TRUNCATE and that statement's commit. --control empties the tables with DELETE."""
# requires: slow timing
import threading
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction

TABLE_COUNT = 8
DURATION_SECONDS = 90


def empty_table_repeatedly(cluster, table, verb, is_stopped):
    connection = cluster.open_connection()
    connection.run_sql(f"CREATE TABLE {table} (id INT PRIMARY KEY)")
    while not is_stopped.wait(0.01):
        connection.run_sql(f"INSERT INTO {table} VALUES (1)", f"{verb} {table}")


def reproduce_bug(cluster, is_control):
    root, is_stopped = cluster.start_with_database(), threading.Event()
    root.run_sql("CREATE TABLE orders (id INT PRIMARY KEY)")
    insert_rows(root, "orders", 3000, str)
    # The row limit gives the garbage collector time to delete a keyspace before its scan.
    root.run_sql("SET GLOBAL index_build_max_rows_per_second = 2000")
    writers = [start_thread(empty_table_repeatedly, cluster, f"staging_{table_index}", "DELETE FROM" if is_control else "TRUNCATE", is_stopped)
               for table_index in range(TABLE_COUNT)]
    backup_count, failure, deadline = 0, "", time.monotonic() + (20 if is_control else DURATION_SECONDS)
    while not failure and time.monotonic() < deadline:
        backup_count += 1
        process = cluster.try_command("backup", "create", "--to", f"file://{cluster.temporary_directory}/backups")
        failure = process.stderr.strip()[-200:] if process.returncode != 0 else ""
    is_stopped.set()
    for writer in writers:
        writer.result()
    yield "every backup succeeds", f"backup {backup_count}: {failure or 'OK'}", bool(failure)


run_reproduction(reproduce_bug)
