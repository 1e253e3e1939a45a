"""After DROP INDEX has returned OK beside an open writer, the dropped index still rejects a long value with 1071. --control commits that writer at once."""
import time

from harness import start_thread, wait_until
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    waiter = cluster.start_with_database()
    first_writer, second_writer = cluster.open_connection(), cluster.open_connection()
    waiter.run_sql("CREATE TABLE t (id INT PRIMARY KEY, body TEXT, KEY by_body (body))", "SET lock_wait_timeout = 6")
    first_writer.run_sql("BEGIN", "INSERT INTO t VALUES (1, 'a')")
    execution = start_thread(waiter.try_statement, "DROP INDEX by_body ON t")
    time.sleep(2)
    second_writer.run_sql("BEGIN", "INSERT INTO t VALUES (2, 'b')", *["COMMIT"] * is_control)
    first_writer.run_sql("COMMIT")
    if not wait_until(execution.done, 20):
        second_writer.run_sql("COMMIT")
    drop = execution.result()
    insertion = first_writer.try_statement("INSERT INTO t VALUES (3, REPEAT('c', 40000))")
    yield "OK for the insertion if the drop has succeeded", f"drop: {drop}; insertion: {insertion}", drop.error_code is None and insertion.error_code is not None


run_reproduction(reproduce_bug)
