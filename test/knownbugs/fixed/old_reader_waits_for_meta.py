"""While meta is paused, a read waits if its transaction is older than a change of its table. --control changes another table."""
import signal

from reproduction import META_NAMES, run_reproduction


def reproduce_bug(cluster, is_control):
    root, reader = cluster.start_with_database(), cluster.open_connection(timeout_seconds=5)
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE other (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    reader.run_sql("BEGIN", "SELECT id FROM t")
    root.run_sql(f"ALTER TABLE {'other' if is_control else 't'} ADD COLUMN c INT")
    cluster.send_signal(signal.SIGSTOP, *META_NAMES)
    result = reader.try_statement("SELECT id FROM t")
    yield "the row 1 within 5 s", str(result), str(result) != "1"


run_reproduction(reproduce_bug)
