"""The rename of a parent of 100 tables does not finish while one of them is read ten times per second. --control sends no reads."""
# requires: timing
import threading

from harness import start_thread
from reproduction import run_reproduction

CHILD_COUNT = 100


def read_repeatedly(cluster, is_stopped):
    connection = cluster.open_connection()
    while not is_stopped.wait(0.1):
        connection.try_statement(f"SELECT * FROM child_{CHILD_COUNT - 1} WHERE id = 1")


def reproduce_bug(cluster, is_control):
    root, is_stopped = cluster.start_with_database(), threading.Event()
    root.run_sql("CREATE TABLE users (id INT PRIMARY KEY)",
                 *(f"CREATE TABLE child_{child_index} (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES users (id))" for child_index in range(CHILD_COUNT)))
    if not is_control:
        start_thread(read_repeatedly, cluster, is_stopped)
    result = cluster.try_sql("RENAME TABLE d.users TO d.people", timeout_seconds=40)
    is_stopped.set()
    yield "RENAME TABLE succeeds within 40 s", str(result), result.error_code is not None


run_reproduction(reproduce_bug)
