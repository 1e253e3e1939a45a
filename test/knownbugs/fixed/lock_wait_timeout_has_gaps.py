"""With lock_wait_timeout = 2 and an open writer, some statements wait without a limit, abort the writer, or close the connection.

--control commits the writer before each statement.
"""
import time

from harness import start_thread
from reproduction import run_reproduction

# The flag sends an ALTER TABLE first, which correctly gets 1205.
CASES = [
    ("CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES t (id))", False),
    ("ALTER TABLE u ADD FOREIGN KEY (amount) REFERENCES t (id)", False),
    ("LOCK TABLES t WRITE", False),
    ("TRUNCATE TABLE t", False),
    ("DROP TABLE t", True),
    ("DROP DATABASE {database}", True),
]
WAIT_SECONDS = 20


def run_case(cluster, database, statement, follows_alter, is_control):
    waiter = cluster.open_connection()
    waiter.run_sql(f"CREATE DATABASE {database}", f"USE {database}", "CREATE TABLE u (id INT PRIMARY KEY, amount INT)", "CREATE TABLE t (id INT PRIMARY KEY, amount INT)",
                   "INSERT INTO t VALUES (1, 1)", "SET lock_wait_timeout = 2")
    writer = cluster.open_connection(database=database)
    writer.run_sql("BEGIN", "UPDATE t SET amount = 2", *(["COMMIT"] if is_control else []))
    if follows_alter:
        waiter.try_statement("ALTER TABLE t ADD note INT")
    execution = start_thread(waiter.try_statement, statement.format(database=database))
    time.sleep(WAIT_SECONDS)
    result = execution.result() if execution.done() else None
    commit = writer.try_statement("COMMIT")
    execution.result()
    waiter.try_statement("UNLOCK TABLES")
    state = f"tables: {cluster.try_sql(f'SHOW TABLES FROM {database}')}; CREATE TABLE: {cluster.try_sql(f'CREATE TABLE {database}.probe (id INT PRIMARY KEY)')}"
    expected_code = None if is_control else 1205
    return (f"`{statement[:50]}`: error_code={expected_code}, and the writer commits", f"{result or f'no reply in {WAIT_SECONDS} s'}; COMMIT: {commit}; {state}",
            result is None or result.error_code != expected_code or commit.error_code is not None)


def reproduce_bug(cluster, is_control):
    cluster.start_with_database()
    for case in [start_thread(run_case, cluster, f"d{index}", *case, is_control) for index, case in enumerate(CASES)]:
        yield case.result()


run_reproduction(reproduce_bug)
