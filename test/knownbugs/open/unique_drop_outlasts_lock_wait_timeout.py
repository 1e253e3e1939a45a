"""DROP INDEX of a unique key waits without a limit for a writer that began after its job was submitted.

A pause of the worker holds the job until that writer has begun. --control commits the writer at once.
"""
import signal

from claims_support import list_jobs
from harness import require_condition, start_thread, wait_until
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    waiter = cluster.start_with_database()
    writer = cluster.open_connection()
    waiter.run_sql("CREATE TABLE t (id INT PRIMARY KEY, amount INT, UNIQUE KEY by_amount (amount))", "SET lock_wait_timeout = 6")
    cluster.send_signal(signal.SIGSTOP, "worker-1")
    execution = start_thread(waiter.try_statement, "DROP INDEX by_amount ON t")
    require_condition(lambda: list_jobs(cluster), "the job of the drop")
    writer.run_sql("BEGIN", "INSERT INTO t VALUES (1, 1)", *["COMMIT"] * is_control)
    cluster.send_signal(signal.SIGCONT, "worker-1")
    has_replied = wait_until(execution.done, 40)
    writer.run_sql("COMMIT")
    yield "a reply while the writer is open", f"has_replied={has_replied} result={execution.result()}", not has_replied


run_reproduction(reproduce_bug)
