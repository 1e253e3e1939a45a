"""A job that waits for an open writer must reply after lock_wait_timeout, and from then on reject no row, not even of that writer.

Each writer begins once its job rejects the first probe, and a row limit holds the jobs until then. --control sends no probe after the reply.
"""
import threading

from harness import insert_rows, require_condition, start_thread, wait_until
from reproduction import run_reproduction
from upgrades_support import set_row_limit

ROW_COUNT = 300
INSERTION = "INSERT INTO {table} VALUES ({id}, %s)"
# The statement, and writes that only its job rejects.
CASES = [
    ("ALTER TABLE {table} MODIFY amount SMALLINT", [INSERTION % "100000"]),
    ("ALTER TABLE {table} ADD CHECK (amount > 0)", [INSERTION % "-1"]),
    ("CREATE UNIQUE INDEX by_amount ON {table} (amount)", ["INSERT INTO {table} VALUES ({id}, -{id}), ({id} + 10, -{id})", "REPLACE INTO {table} VALUES ({id} + 20, -{id})"]),
    ("CREATE UNIQUE INDEX by_product ON {table} ((amount * 10000000000000))", [INSERTION % "2000000000"]),
    ("ALTER TABLE {table} DROP PRIMARY KEY, ADD PRIMARY KEY (amount)", ["INSERT INTO {table} VALUES ({id}, -{id}), ({id} + 10, -{id})"]),
    ("ALTER TABLE {table} ADD FOREIGN KEY (amount) REFERENCES {table}_parent (id)", [INSERTION % "-1", "DELETE FROM {table}_parent WHERE id = {id} - 4990"]),
]


def is_rejected(connection, statement):
    connection.run_sql("BEGIN")
    error_code = connection.try_statement(statement).error_code
    connection.run_sql("ROLLBACK")
    return error_code not in (None, 1213)


def run_case(cluster, table, statement, probes, barrier, is_control):
    waiter, blocker, writer = cluster.open_connection(), cluster.open_connection(), cluster.open_connection(1)
    waiter.run_sql("SET lock_wait_timeout = 2")
    execution = start_thread(waiter.try_statement, statement.format(table=table))
    require_condition(lambda: is_rejected(writer, probes[0].format(table=table, id=5000)) or execution.done(), f"a rejection by `{statement}`")
    blocker.run_sql("BEGIN", f"DELETE FROM {table} WHERE id = 1")
    barrier.wait(timeout=150)
    has_replied, error_codes = wait_until(execution.done, 120), []
    for connection, row_id in [] if is_control else [(writer, 5000), (blocker, 5001)]:
        error_codes += [connection.try_statement(probe.format(table=table, id=row_id)).error_code for probe in probes]
    error_codes.append(blocker.try_statement("COMMIT").error_code)
    actual = (has_replied, execution.result().error_code, set(error_codes))
    return f"`{statement}` gives 1205 beside its writer, and then no write fails", f"{actual}", actual != (True, 1205, {None})


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database("--gateways", "2")
    for index in range(len(CASES)):
        root.run_sql(f"CREATE TABLE t{index} (id INT PRIMARY KEY, amount INT, KEY existing (amount))", f"CREATE TABLE t{index}_parent (id INT PRIMARY KEY)")
        insert_rows(root, f"t{index}", ROW_COUNT, lambda row_id: f"{row_id}, {row_id}")
        insert_rows(root, f"t{index}_parent", ROW_COUNT, str)
    set_row_limit(cluster, 10)
    barrier = threading.Barrier(len(CASES), action=lambda: set_row_limit(cluster, 0))
    for future in [start_thread(run_case, cluster, f"t{index}", *case, barrier, is_control) for index, case in enumerate(CASES)]:
        yield future.result()


run_reproduction(reproduce_bug)
