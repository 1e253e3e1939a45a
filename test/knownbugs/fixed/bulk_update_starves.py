"""An autocommit UPDATE of 3,000 rows is retried for tens of seconds, or until it fails with error 1213, while one connection updates single rows among them.

With --control, that connection updates other rows of the table.
"""
# requires: slow

import random
import threading
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction

ROW_COUNT = 3000
MAX_LATENCY_SECONDS = 10


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)")
    insert_rows(root, "t", 2 * ROW_COUNT, lambda row_id: f"{row_id}, 0, 0")
    is_finished = threading.Event()

    def update_rows(connection):
        while not is_finished.is_set():
            connection.run_sql(f"UPDATE t SET b = b + 1 WHERE id = {random.randint(1, ROW_COUNT) + is_control * ROW_COUNT}")
    writer = start_thread(update_rows, cluster.open_connection())
    start_time = time.monotonic()
    result = root.try_statement(f"UPDATE t SET a = a + 1 WHERE id <= {ROW_COUNT}")
    latency_seconds = time.monotonic() - start_time
    is_finished.set()
    writer.result()
    is_starved = result.error_code is not None or latency_seconds > MAX_LATENCY_SECONDS
    yield f"OK within {MAX_LATENCY_SECONDS} s", f"{result} after {latency_seconds:.1f} s", is_starved


run_reproduction(reproduce_bug)
