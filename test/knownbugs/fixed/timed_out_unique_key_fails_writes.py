"""After a job's error 1205, its unique key still fails two writers of one value: the second times out, or the first gets 1213 at COMMIT.

--control writes different values.
"""
from harness import insert_rows, require_condition, start_thread, wait_until
from reproduction import run_reproduction
from upgrades_support import set_row_limit

STATEMENTS = ["CREATE UNIQUE INDEX by_amount ON {table} (amount)", "ALTER TABLE {table} DROP PRIMARY KEY, ADD PRIMARY KEY (amount)"]


def is_duplicate_rejected(connection, table):
    connection.run_sql("BEGIN")
    error_code = connection.try_statement(f"INSERT INTO {table} VALUES (900, 900), (901, 900)").error_code
    connection.run_sql("ROLLBACK")
    return error_code == 1062


def reproduce_bug(cluster, is_control):
    waiter = cluster.start_with_database()
    blocker, writer = cluster.open_connection(), cluster.open_connection()
    waiter.run_sql("SET lock_wait_timeout = 2")
    writer.run_sql("SET innodb_lock_wait_timeout = 3")
    for index, statement in enumerate(STATEMENTS):
        table = f"t{index}"
        waiter.run_sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, amount INT NOT NULL)")
        insert_rows(waiter, table, 300, lambda row_id: f"{row_id}, {row_id}")
        set_row_limit(cluster, 10)
        execution = start_thread(waiter.try_statement, statement.format(table=table))
        require_condition(lambda table=table: is_duplicate_rejected(writer, table), "a rejection by the job")
        blocker.run_sql("BEGIN", f"INSERT INTO {table} VALUES (1000, 1000)")
        set_row_limit(cluster, 0)
        if not wait_until(execution.done, 15):
            blocker.run_sql("COMMIT")  # An earlier build replies only then.
        if execution.result().error_code != 1205:
            yield "a job that times out", str(execution.result()), False
            continue
        results = [writer.try_statement(f"INSERT INTO {table} VALUES (1001, {1001 if is_control else 1000})"), blocker.try_statement("COMMIT")]
        yield (f"OK for the insertion and the COMMIT after the 1205 of `{statement.format(table=table)}`", "; ".join(map(str, results)),
               any(result.error_code is not None for result in results))


run_reproduction(reproduce_bug)
