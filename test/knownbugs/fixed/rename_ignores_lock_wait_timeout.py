"""RENAME TABLE ignores lock_wait_timeout: it waits one lease TTL for an open writer, aborts that writer, and succeeds.

--control commits the writer before the statement starts.
"""
from reproduction import run_reproduction

STATEMENTS = ["RENAME TABLE {table} TO {table}_old", "ALTER TABLE {table} RENAME TO {table}_old"]


def reproduce_bug(cluster, is_control):
    waiter, writer = cluster.start_with_database(), cluster.open_connection()
    expected_code = None if is_control else 1205
    for index, template in enumerate(STATEMENTS):
        table = f"t{index}"
        waiter.run_sql(f"CREATE TABLE {table} (id INT PRIMARY KEY)", "SET lock_wait_timeout = 2")
        writer.run_sql("BEGIN", f"INSERT INTO {table} VALUES (1)", *(["COMMIT"] if is_control else []))
        statement = template.format(table=table)
        result = waiter.try_statement(statement)
        commit = writer.try_statement("COMMIT")
        yield (f"`{statement}`: error_code={expected_code}, and the writer commits", f"{result}; COMMIT: {commit}",
               result.error_code != expected_code or commit.error_code is not None)


run_reproduction(reproduce_bug)
