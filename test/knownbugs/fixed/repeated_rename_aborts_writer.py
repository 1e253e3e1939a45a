"""RENAME TABLE of a table with a foreign key aborts its open writer, if an earlier attempt has timed out. --control omits that attempt."""
import time

from harness import start_thread
from reproduction import run_reproduction

WRITER_DURATION_SECONDS = 14  # The TTL of a schema lease is 10 s.


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    renames = []
    for number, table in enumerate(["parent0", "child1"]):
        root.run_sql(f"CREATE TABLE parent{number} (id INT PRIMARY KEY)",
                     f"CREATE TABLE child{number} (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES parent{number} (id))")
        writer, waiter, statement = cluster.open_connection(), cluster.open_connection(), f"RENAME TABLE {table} TO renamed{number}"
        writer.run_sql("BEGIN", f"INSERT INTO {table} (id) VALUES (1)")
        if not is_control:
            waiter.run_sql("SET lock_wait_timeout = 1")
            result = waiter.try_statement(statement)
            yield f"1205 for `{statement}`", result, result.error_code != 1205
            waiter.run_sql("SET lock_wait_timeout = DEFAULT")
        renames.append((table, writer, start_thread(waiter.try_statement, statement)))
    time.sleep(WRITER_DURATION_SECONDS)
    for table, writer, execution in renames:
        actual = (writer.try_statement("COMMIT").error_code, execution.result().error_code)
        yield f"the writer of {table} commits, and the rename succeeds", actual, actual != (None, None)


run_reproduction(reproduce_bug)
