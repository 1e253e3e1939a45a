"""An autocommit UPDATE of more than 16,384 rows fails with error 1213 after 2 minutes, while one connection updates single rows among them.

With --control, that connection updates other rows of the table.
"""

import random
import threading

from harness import insert_rows, start_thread
from reproduction import run_reproduction

ROW_COUNT = 20000


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)")
    insert_rows(root, "t", 2 * ROW_COUNT, lambda row_id: f"{row_id}, 0, 0")
    is_finished = threading.Event()

    def update_rows(connection):
        while not is_finished.is_set():
            connection.run_sql(f"UPDATE t SET b = b + 1 WHERE id = {random.randint(1, ROW_COUNT) + is_control * ROW_COUNT}")
    writer = start_thread(update_rows, cluster.open_connection())
    result = root.try_statement(f"UPDATE t SET a = a + 1 WHERE id <= {ROW_COUNT}")
    is_finished.set()
    writer.result()
    yield "OK", result, result.error_code is not None


run_reproduction(reproduce_bug)
