"""A copy of 100,000 rows with INSERT IGNORE ... SELECT fails with 1213 beside plain inserts of 10 of those ids per second.

--control inserts other ids.
"""
# requires: slow

import random
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction

ROW_COUNT = 100000


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    connection.run_sql("CREATE TABLE source (id INT PRIMARY KEY, amount INT)", "CREATE TABLE target LIKE source")
    insert_rows(connection, "source", ROW_COUNT, lambda row_id: f"{row_id},0")
    start_time = time.monotonic()
    backfill = start_thread(cluster.open_connection().try_statement, "INSERT IGNORE INTO target SELECT * FROM source")
    while not backfill.done():
        connection.try_statement(f"INSERT INTO target VALUES ({random.randint(1, ROW_COUNT) + is_control * ROW_COUNT}, 1)")
        time.sleep(0.1)
    yield "the backfill succeeds", f"{backfill.result()} after {time.monotonic() - start_time:.1f} s", bool(backfill.result().error_code)


run_reproduction(reproduce_bug)
