"""After a schema change has failed with 1205, its constraint still rejects valid rows for as long as the blocking transaction is open.

The blocker starts during the job's scan. It ends early if the statement does not reply without that. --control ends it at once.
"""
import time

from harness import insert_rows, start_thread, wait_until
from reproduction import run_reproduction
from upgrades_support import set_row_limit

CASES = [
    ("ALTER TABLE {table} MODIFY amount INT NOT NULL", "NULL"),
    ("ALTER TABLE {table} MODIFY amount SMALLINT", "100000"),
    ("ALTER TABLE {table} ADD CHECK (amount > 0)", "-1"),
    ("CREATE UNIQUE INDEX by_amount ON {table} (amount)", "5"),
]


def run_case(cluster, table, statement, value, is_control):
    waiter, blocker, writer = (cluster.open_connection() for _ in range(3))
    waiter.run_sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, amount INT)", "SET lock_wait_timeout = 2")
    insert_rows(waiter, table, 2000, lambda row_id: f"{row_id}, {row_id}")
    execution = start_thread(waiter.try_statement, statement.format(table=table))
    time.sleep(3)
    blocker.run_sql("BEGIN", f"UPDATE {table} SET amount = 9999 WHERE id = 1")
    if is_control or not wait_until(execution.done, 20):
        blocker.run_sql("COMMIT")
    result = execution.result()
    insertion = writer.try_statement(f"INSERT INTO {table} VALUES (5000, {value})")
    blocker.try_statement("COMMIT")
    return f"the INSERT succeeds after `{statement}` has failed", f"change: {result.error_code}, INSERT: {insertion}", result.error_code == 1205 and insertion.error_code is not None


def reproduce_bug(cluster, is_control):
    cluster.start_with_database()
    set_row_limit(cluster, 600)
    for case in [start_thread(run_case, cluster, f"t{index}", *case, is_control) for index, case in enumerate(CASES)]:
        yield case.result()


run_reproduction(reproduce_bug)
