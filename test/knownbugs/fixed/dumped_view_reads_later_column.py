"""A view that is created from SHOW CREATE VIEW has other rows than its original if a later column has the name of an alias. --control uses another name.

In MySQL 8.4 both views read the later column, so they agree.
"""
from reproduction import run_reproduction

QUERIES = ["SELECT id, price * 2 AS total FROM items ORDER BY total + 0 DESC LIMIT 1",
           "SELECT id, price * 2 AS total FROM items GROUP BY id HAVING MAX(total) > 30",
           "SELECT price * 2 AS total, (SELECT total + 1) AS successor FROM items"]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    column_name = "other" if is_control else "total"
    root.run_sql("CREATE TABLE items (id INT PRIMARY KEY, price INT)", "INSERT INTO items VALUES (1, 10), (2, 20)",
                 *(f"CREATE VIEW view_{index} AS {query}" for index, query in enumerate(QUERIES)),
                 f"ALTER TABLE items ADD {column_name} INT", f"UPDATE items SET {column_name} = 100 - price * 4")
    for index, query in enumerate(QUERIES):
        selection = f"SELECT * FROM view_{index} ORDER BY 1"
        expected = str(root.run_sql(selection))
        definition = root.run_sql(f"SHOW CREATE VIEW view_{index}").rows[0][1]
        root.run_sql(f"DROP VIEW view_{index}", definition)
        actual = str(root.run_sql(selection))
        yield f"{expected} for `{query}`", actual, actual != expected


run_reproduction(reproduce_bug)
