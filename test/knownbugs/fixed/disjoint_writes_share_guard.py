"""Two transactions that look up and write disjoint values by equalities share a predicate guard, and one gets 1213. MySQL 8.4 commits both without a wait.

--control runs them one after another.
"""
# requires: slow
from harness import insert_rows
from reproduction import run_reproduction

STATEMENTS_BY_CASE = {
    "NOT IN on the primary key": ["INSERT INTO t (id) SELECT id FROM s WHERE id = {0} AND id NOT IN (SELECT id FROM t)"],
    "OR of two unique keys": ["INSERT INTO t (email, login) SELECT 'e{0:05}', 'u{0:05}' FROM DUAL WHERE NOT EXISTS (SELECT id FROM t WHERE email = 'e{0:05}' OR login = 'u{0:05}')"],
    "DELETE of listed pairs": ["DELETE FROM t WHERE (a, b) IN ((10, {0}), ({0}, 10))", "INSERT INTO t (a, b) VALUES (10, {0}), ({0}, 10)"],
    "DELETE by a join in a small table": ["DELETE items FROM items JOIN orders ON orders.id = items.order_id WHERE orders.owner = {0} DIV 10", "INSERT INTO items (order_id) VALUES ({0})"],
    "copy of own rows by a join": ["INSERT INTO t (a, b) SELECT t.a, t.b FROM t JOIN s ON s.id = t.id WHERE s.id BETWEEN {0} AND {0} + 900"],
}


def reproduce_bug(cluster, is_control):
    connections = [cluster.start_with_database(), cluster.open_connection()]
    connections[0].run_sql("CREATE TABLE s (id INT PRIMARY KEY)")
    insert_rows(connections[0], "s", 2999, str)
    connections[0].run_sql("CREATE TABLE orders (id INT PRIMARY KEY, owner INT, KEY (owner))", "CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, order_id INT, KEY (order_id))")
    insert_rows(connections[0], "orders", 2999, lambda row_id: f"{row_id}, {row_id // 10}")
    insert_rows(connections[0], "items", 30, lambda row_id: f"{row_id}, {row_id * 100 - 100}")
    for case, statements in STATEMENTS_BY_CASE.items():
        connections[0].run_sql("DROP TABLE IF EXISTS t", "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, a INT, b INT, email VARCHAR(30) UNIQUE, login VARCHAR(30) UNIQUE, KEY (a, b))")
        insert_rows(connections[0], "t", 999, lambda index: f"{index * 10}, {index // 20 * 10}, {index % 20 * 10}, 'e{index * 10:05}', 'u{index * 10:05}'")
        for connection, value in zip(connections, (55, 1155), strict=True):
            connection.run_sql("BEGIN", "SELECT COUNT(*) FROM s", *[statement.format(value) for statement in statements])
            if is_control:
                connection.run_sql("COMMIT")
        commits = [str(connection.try_statement("COMMIT")) for connection in connections]
        yield f"{case}: both commit", str(commits), commits != ["OK", "OK"]


run_reproduction(reproduce_bug)
