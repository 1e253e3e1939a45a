"""A writer that an index build waits for gets 1213 after all meta nodes have been unresponsive for longer than its schema lease.

That is what a starved host does to them. --control does not pause them.
"""
import signal
import time

from harness import require_condition, start_thread
from reproduction import META_NAMES, run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    writer = cluster.open_connection()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, amount INT)")
    writer.run_sql("BEGIN", "INSERT INTO t VALUES (1, 7)")
    build = start_thread(cluster.open_connection().run_sql, "CREATE INDEX by_amount ON t (amount)")
    require_condition(lambda: "connection" in str(root.run_sql("SELECT wait_reason FROM rangefill.jobs")), "a wait for the writer")
    if not is_control:
        cluster.send_signal(signal.SIGSTOP, *META_NAMES)
        time.sleep(12)
        cluster.send_signal(signal.SIGCONT, *META_NAMES)
    results = [writer.try_statement(statement) for statement in ("INSERT INTO t VALUES (2, 7)", "COMMIT")]
    build.result()
    actual = ([result.error_code for result in results], str(root.run_sql("SELECT COUNT(*) FROM t FORCE INDEX (by_amount) WHERE amount = 7")))
    yield "the transaction commits, and the index has both rows", f"{actual}", actual != ([None, None], "2")


run_reproduction(reproduce_bug)
