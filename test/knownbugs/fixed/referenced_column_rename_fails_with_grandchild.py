"""Renaming a referenced column panics, or fails with an unrelated error, if a child table has a child itself. --control omits the grandchild."""
from reproduction import run_reproduction

# Each case has the columns of the parent and of its child.
CASES = [("id INT PRIMARY KEY, name TEXT, city TEXT", "id INT PRIMARY KEY"), ("id INT PRIMARY KEY", "id INT PRIMARY KEY"), ("id INT PRIMARY KEY", "note TEXT, id INT PRIMARY KEY")]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    for parent_columns, child_columns in CASES:
        root.run_sql("DROP TABLE IF EXISTS items, orders, customers", f"CREATE TABLE customers ({parent_columns})",
                     f"CREATE TABLE orders ({child_columns}, customer_id INT, FOREIGN KEY (customer_id) REFERENCES customers (id))")
        if not is_control:
            root.run_sql("CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id))")
        result = root.try_statement("ALTER TABLE customers RENAME COLUMN id TO customer_id")
        yield f"OK for renaming id in customers ({parent_columns})", str(result), result.error_code is not None


run_reproduction(reproduce_bug)
