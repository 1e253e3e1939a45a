"""The implicit commit before a statement that the parser rejects has an unknown outcome, but the client gets a SQL error. --control sends COMMIT."""
# requires: slow
import signal
import time

from reproduction import run_reproduction

STORE_NAMES = ["store-1", "store-2", "store-3"]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    client = cluster.open_connection()
    client.run_sql("BEGIN", "INSERT INTO t VALUES (2)")
    cluster.send_signal(signal.SIGSTOP, *STORE_NAMES)
    time.sleep(0.2)
    result = client.try_statement("COMMIT" if is_control else "OPTIMIZE TABLE t")
    cluster.send_signal(signal.SIGCONT, *STORE_NAMES)
    yield "a closed connection", str(result), result.is_sql_error() and "unknown" in result.error_message


run_reproduction(reproduce_bug)
