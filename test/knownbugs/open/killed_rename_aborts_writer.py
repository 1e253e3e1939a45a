"""A RENAME TABLE that KILL QUERY ends with 1317 still aborts an open writer, if an earlier attempt has timed out.

--control omits the earlier attempt, and kills the wait of a finite timeout, because a published rename cannot be killed.
"""
import time

from harness import start_thread
from reproduction import run_reproduction

STATEMENT = "RENAME TABLE t TO renamed"
WRITER_DURATION_SECONDS = 15  # The TTL of a schema lease is 10 s.


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)")
    writer, waiter = cluster.open_connection(), cluster.open_connection()
    connection_id = waiter.run_sql("SET lock_wait_timeout = 2", "SELECT CONNECTION_ID()").rows[0][0]
    writer.run_sql("BEGIN", "INSERT INTO t VALUES (1)")
    if not is_control and (result := waiter.try_statement(STATEMENT)).error_code != 1205:
        raise RuntimeError(f"expected 1205 for `{STATEMENT}`, got {result}")
    waiter.run_sql(f"SET lock_wait_timeout = {60 if is_control else 'DEFAULT'}")
    execution = start_thread(waiter.try_statement, STATEMENT)
    time.sleep(2)
    root.run_sql(f"KILL QUERY {connection_id}")
    time.sleep(WRITER_DURATION_SECONDS)
    error_codes = (writer.try_statement("COMMIT").error_code, execution.result().error_code)
    yield "a commit, unless the rename has completed", f"error codes {error_codes} for COMMIT and the rename", None not in error_codes


run_reproduction(reproduce_bug)
