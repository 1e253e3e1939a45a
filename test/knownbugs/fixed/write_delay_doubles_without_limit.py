"""An instant ALTER TABLE stops all writers of its table for 1.5, 3, 6, 12, 24, 48 s and so on, and never ends, if a writer waits for a delayed client.

Three clients run: BEGIN; UPDATE t (own row); an audit INSERT into t on a second connection; COMMIT. A fourth updates an unrelated row of t.
--control sends the INSERT on the transaction's connection.
"""
# requires: slow
import threading
import time

from harness import start_thread
from reproduction import run_reproduction

MAX_DELAY_SECONDS, DURATION_SECONDS = 12, 85


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, amount INT)", "INSERT INTO t VALUES (1, 0), (2, 0), (3, 0), (4, 0)")
    is_stopped, delays = threading.Event(), []

    def run_transactions(row_id):
        outer = cluster.open_connection()
        inner = outer if is_control else cluster.open_connection()
        time.sleep(row_id * 0.033)
        while not is_stopped.is_set():
            outer.try_statement("BEGIN")
            outer.try_statement(f"UPDATE t SET amount = amount + 1 WHERE id = {row_id}")
            time.sleep(0.1)
            inner.try_statement("INSERT INTO t (amount) VALUES (0)")
            outer.try_statement("COMMIT")

    def measure_updates():
        connection = cluster.open_connection()
        while not is_stopped.wait(0.05):
            start_time = time.monotonic()
            connection.try_statement("UPDATE t SET amount = amount + 1 WHERE id = 4")
            if (delay := time.monotonic() - start_time) > 0.5:
                delays.append(round(delay, 1))
                if delay > 1.5 * MAX_DELAY_SECONDS:
                    return

    for row_id in (1, 2, 3):
        start_thread(run_transactions, row_id)
    measurement = start_thread(measure_updates)
    time.sleep(1)
    statement, deadline = start_thread(root.try_statement, "ALTER TABLE t ADD note INT"), time.monotonic() + DURATION_SECONDS
    while not statement.done() and not measurement.done() and time.monotonic() < deadline:
        time.sleep(0.1)
    outcome = statement.result() if statement.done() else "still running"
    is_stopped.set()
    measurement.result()
    yield f"no UPDATE of an unlocked row takes over {MAX_DELAY_SECONDS} s", f"delay_seconds={delays}, ALTER TABLE: {outcome}", max(delays, default=0) > MAX_DELAY_SECONDS


run_reproduction(reproduce_bug)
