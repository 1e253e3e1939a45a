"""After the crash of an idle gateway, schema changes and LOCK TABLES with lock_wait_timeout=3 fail with 1205, although no transaction is open.

--control leaves the gateway running.
"""
import time

from harness import start_thread
from reproduction import run_reproduction

STATEMENTS = [
    "CREATE INDEX by_amount ON {table} (amount)",
    "LOCK TABLES {table} READ",
    "TRUNCATE TABLE {table}",
    "DROP TABLE {table}",
    "ALTER TABLE {table} ADD COLUMN note INT",
]


def run_case(connection, statement):
    start_time = time.monotonic()
    result = connection.try_statement(statement)
    return f"`{statement}` succeeds", f"{result} after {time.monotonic() - start_time:.1f} s", result.error_code is not None


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database("--gateways", "2")
    other, connections = cluster.open_connection(gateway_index=1), [cluster.open_connection() for _ in STATEMENTS]
    for index, connection in enumerate(connections):
        root.run_sql(f"CREATE TABLE t{index} (id INT PRIMARY KEY, amount INT)")
        connection.run_sql("SET lock_wait_timeout = 3")
        other.run_sql(f"SELECT * FROM t{index}")
    other.close_socket()
    if not is_control:
        cluster.kill_nodes("gateway-2")
    for case in [start_thread(run_case, connections[index], statement.format(table=f"t{index}")) for index, statement in enumerate(STATEMENTS)]:
        yield case.result()


run_reproduction(reproduce_bug)
