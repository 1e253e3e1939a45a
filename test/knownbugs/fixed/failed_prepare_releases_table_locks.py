"""KILL QUERY fails the COM_STMT_PREPARE of UNLOCK TABLES or COMMIT in a 1 s meta outage. The statement, which was never
executed, releases the table locks or rolls back. --control sends no KILL."""
# requires: slow
import signal
import time

from harness import start_thread
from reproduction import META_NAMES, run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE USER u IDENTIFIED BY 'p'", "GRANT ALL ON d.* TO u", "FLUSH PRIVILEGES")
    connection = cluster.open_connection(user="u", password="p")
    connection_id = connection.run_sql("SELECT CONNECTION_ID()")

    def prepare_during_outage(text):
        cluster.send_signal(signal.SIGSTOP, *META_NAMES)
        time.sleep(0.5)
        future = start_thread(connection.send_command, b"\x16" + text.encode(), lambda: connection.read_prepare_reply(text))
        time.sleep(0.3)
        if not is_control:
            root.run_sql(f"KILL QUERY {connection_id}")
        time.sleep(0.2)
        cluster.send_signal(signal.SIGCONT, *META_NAMES)
        return future.result()
    connection.run_sql("LOCK TABLES t WRITE")
    result = prepare_during_outage("UNLOCK TABLES")
    is_inserted = cluster.try_sql("INSERT INTO d.t VALUES (1)", timeout_seconds=5).error_code is None
    yield "preparing UNLOCK TABLES keeps the lock", f"{result}; another session's INSERT: is_inserted={is_inserted}", is_inserted
    connection.run_sql("UNLOCK TABLES", "BEGIN", "INSERT INTO t VALUES (2)")
    result = prepare_during_outage("COMMIT")
    row_count = str(connection.run_sql("SELECT COUNT(*) FROM t WHERE id = 2"))
    yield "preparing COMMIT keeps the transaction or returns 1213", f"{result}; row_count={row_count}", row_count != "1" and result.error_code != 1213


run_reproduction(reproduce_bug)
