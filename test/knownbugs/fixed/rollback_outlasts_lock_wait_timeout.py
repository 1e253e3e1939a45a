"""A job's error 1205 waits for the rollback, and so for a writer that began during the scan. --control commits that writer at once."""
import time

from harness import insert_rows, start_thread, wait_until
from reproduction import run_reproduction
from upgrades_support import set_row_limit


def reproduce_bug(cluster, is_control):
    waiter = cluster.start_with_database()
    blocker = cluster.open_connection()
    set_row_limit(cluster, 300)
    waiter.run_sql("CREATE TABLE t (id INT PRIMARY KEY, amount INT)", "SET lock_wait_timeout = 2")
    insert_rows(waiter, "t", 2000, lambda row_id: f"{row_id}, {row_id}")
    execution = start_thread(waiter.try_statement, "ALTER TABLE t ADD CHECK (amount > 0)")
    time.sleep(3)
    blocker.run_sql("BEGIN", "UPDATE t SET amount = 9999 WHERE id = 1", *["COMMIT"] * is_control)
    has_replied = wait_until(execution.done, 25)
    blocker.run_sql("COMMIT")
    yield "a reply while the writer is open", f"has_replied={has_replied}, then {execution.result()}", not has_replied


run_reproduction(reproduce_bug)
