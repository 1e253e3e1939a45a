"""A rename to the name of a missing parent table waits for an open writer, but aborts it if an earlier attempt has timed out.

--control omits the earlier attempt.
"""
import time

from harness import start_thread
from reproduction import run_reproduction

STATEMENT = "RENAME TABLE t TO parent"
WRITER_DURATION_SECONDS = 15  # The TTL of a schema lease is 10 s.


def reproduce_bug(cluster, is_control):
    writer = cluster.start_with_database()
    waiter = cluster.open_connection()
    writer.run_sql("SET foreign_key_checks = 0", "CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parent (id))",
                   "SET foreign_key_checks = 1", "CREATE TABLE t (id INT PRIMARY KEY)", "BEGIN", "INSERT INTO t VALUES (1)")
    waiter.run_sql("SET lock_wait_timeout = 2")
    if not is_control and (result := waiter.try_statement(STATEMENT)).error_code != 1205:
        raise RuntimeError(f"expected 1205 for `{STATEMENT}`, got {result}")
    waiter.run_sql("SET lock_wait_timeout = DEFAULT")
    execution = start_thread(waiter.try_statement, STATEMENT)
    time.sleep(WRITER_DURATION_SECONDS)
    error_codes = (writer.try_statement("COMMIT").error_code, execution.result().error_code)
    yield "no error for COMMIT and the rename", f"error codes {error_codes}", error_codes != (None, None)


run_reproduction(reproduce_bug)
