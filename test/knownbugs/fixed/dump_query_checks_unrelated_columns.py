"""A query with a dump's prefix fails if an alias or a joined column has the name of a column of its first table.

That table has a JSON value and an added column. --control creates the table with that column.
"""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql(f"CREATE TABLE orders (id INT PRIMARY KEY, body JSON, status INT{', priority INT DEFAULT 5' if is_control else ''})",
                 "INSERT INTO orders (id, body, status) VALUES (1, '{}', 1)")
    if not is_control:
        root.run_sql("ALTER TABLE orders ADD priority INT DEFAULT 5")
    actual = str(root.try_statement("SELECT /*!40001 SQL_NO_CACHE */ id, body, IF(status = 1, 'paid', 'open') AS status FROM orders"))
    yield "1,{},paid", actual, actual != "1,{},paid"


run_reproduction(reproduce_bug)
