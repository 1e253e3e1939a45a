"""Without a unique key on its column, a generated id can equal an explicit one that another gateway has not yet committed.

--control uses one gateway.
"""

from harness import insert_rows
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    first, second = cluster.start_with_database("--gateways", "2"), cluster.open_connection(0 if is_control else 1)
    first.run_sql("CREATE TABLE t (id INT AUTO_INCREMENT, code INT, PRIMARY KEY (id, code))")
    insert_rows(first, "t", 99, lambda code: f"NULL, {code}")
    # This INSERT reserves 101 as a spare id.
    first.run_sql("INSERT INTO t (code) VALUES (100)")
    second.run_sql("BEGIN", "INSERT INTO t VALUES (101, 1)")
    first.run_sql("BEGIN", "INSERT INTO t (code) VALUES (2)")
    for connection in second, first:
        connection.try_statement("COMMIT")
    result = first.run_sql("SELECT id FROM t WHERE id > 100")
    yield "distinct ids", result, result.rows.count(["101"]) > 1


run_reproduction(reproduce_bug)
