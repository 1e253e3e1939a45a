"""After recover-meta, a build ignores a schema lease that the survivor has missed, and its public index lacks a row. --control does not pause the survivor."""
# requires: slow
import signal
import time

from harness import start_thread
from operator_support import recover_meta, retry_refused_recovery, select_survivor
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database("--gateways", "2", "--lease-ttl", "30s")
    root.run_sql("CREATE TABLE orders (id INT PRIMARY KEY, code INT)", "INSERT INTO orders VALUES (1, 1)")
    writer = cluster.open_connection(1)
    survivor_name = select_survivor(cluster, is_paused=not is_control)
    writer.run_sql("BEGIN", "INSERT INTO orders VALUES (2, 2)")
    # The pause delays the next renewal, which would write the lease again.
    cluster.send_signal(signal.SIGSTOP, "gateway-2")
    recover_meta(cluster, survivor_name)
    build = start_thread(cluster.open_connection().run_sql, "CREATE INDEX by_code ON orders (code)")
    time.sleep(3)
    commit = start_thread(writer.try_statement, "COMMIT")
    cluster.send_signal(signal.SIGCONT, "gateway-2")
    commit_result = commit.result()
    build.result()
    reader = cluster.open_connection()
    table_ids, index_ids = (str(reader.try_statement(f"SELECT id FROM orders {hint} INDEX (by_code) WHERE code > 0 ORDER BY id")) for hint in ("IGNORE", "FORCE"))
    yield "the same ids in the table and the index", f"COMMIT: {commit_result}; table: {table_ids}; index: {index_ids}", table_ids != index_ids


run_reproduction(retry_refused_recovery(reproduce_bug))
