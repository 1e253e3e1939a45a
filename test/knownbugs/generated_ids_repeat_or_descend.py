"""Beside explicit ids from another gateway, a generated id can equal an existing one or descend. So can that of an INSERT that has waited for a table lock.

--control uses one gateway, and does not wait.
"""

import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction


def create_table(connection, table, keys):
    """Leaves 101 as the next spare id of the connection's gateway."""
    connection.run_sql(f"CREATE TABLE {table} (id INT AUTO_INCREMENT, code INT, {keys})")
    insert_rows(connection, table, 99, lambda code: f"NULL, {code}")
    connection.run_sql(f"INSERT INTO {table} (code) VALUES (100)")


def check_distinct_ids(connection, table):
    result = connection.run_sql(f"SELECT id FROM {table} WHERE id > 100")
    return f"distinct ids in table={table}", result, result.rows.count(["101"]) > 1


def reproduce_bug(cluster, is_control):
    first, second = cluster.start_with_database("--gateways", "2"), cluster.open_connection(0 if is_control else 1)

    create_table(first, "upserted", "PRIMARY KEY (code), KEY (id)")
    second.run_sql("INSERT INTO upserted VALUES (101, 101)")
    first.try_statement("INSERT INTO upserted VALUES (NULL, 1) ON DUPLICATE KEY UPDATE id = VALUES(id)")
    yield check_distinct_ids(first, "upserted")

    create_table(first, "uncommitted", "PRIMARY KEY (id, code)")
    second.run_sql("BEGIN", "INSERT INTO uncommitted VALUES (101, 1)")
    first.run_sql("BEGIN", "INSERT INTO uncommitted (code) VALUES (2)")
    for connection in second, first:
        connection.try_statement("COMMIT")
    yield check_distinct_ids(first, "uncommitted")

    first.run_sql("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, code INT UNIQUE)", "INSERT INTO t (code) VALUES (1)")
    rows = ",".join(f"({code})" for code in range(1, 1001))
    failed_insert = start_thread(first.try_statement, f"INSERT INTO t (code) VALUES {rows} ON DUPLICATE KEY UPDATE code = SLEEP(1) + 99999999999")
    time.sleep(0.5)
    second.run_sql("INSERT INTO t VALUES (500, -1)")
    failed_insert.result()
    generated_id = second.run_sql("INSERT INTO t VALUES (900, -2)", "INSERT INTO t (code) VALUES (-3)").insert_id
    yield "an id above 900", generated_id, generated_id <= 900

    waiter, statement = cluster.open_connection(), "INSERT INTO t (code) VALUES (NULL)"
    first.run_sql("LOCK TABLES t WRITE")
    waiting_insert = None if is_control else start_thread(waiter.run_sql, statement)
    time.sleep(1)
    holder_id = first.run_sql(statement).insert_id
    first.run_sql("UNLOCK TABLES")
    waiter_id = (waiter.run_sql(statement) if is_control else waiting_insert.result()).insert_id
    yield f"an id above holder_id={holder_id}", waiter_id, waiter_id < holder_id


run_reproduction(reproduce_bug)
