"""On a healthy cluster, RENAME TABLE to a name that starts with incomplete_ and the table's id fails an open reader with "has lost rows".

--control renames the table to unfinished_2026.
"""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root, reader = cluster.start_with_database(), cluster.open_connection()
    root.run_sql("CREATE TABLE customers (id INT PRIMARY KEY)", "CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES (1)")
    reader.run_sql("BEGIN", "SELECT id FROM orders")
    root.run_sql(f"RENAME TABLE orders TO {'unfinished' if is_control else 'incomplete'}_2026")
    result = reader.try_statement("SELECT id FROM orders")
    yield "the row 1", str(result), str(result) != "1"


run_reproduction(reproduce_bug)
