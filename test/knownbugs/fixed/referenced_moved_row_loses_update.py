"""Under REPEATABLE READ, an update of a moved row is lost if the write finds the row through a column that has changed with its primary key.

Another client adds 50 to a quantity of 100, moves the row from code 2 to 3, and inserts a new row at code 2.
The transaction adds 1 to what it has read. --control leaves the primary key unchanged.
"""
from reproduction import run_reproduction

JOIN = "items JOIN orders ON items.code = orders.code"
CASCADE = ["UPDATE items SET code = 3 WHERE code = 2", "INSERT INTO items (code, quantity) VALUES (2, 0)"]
REINSERTION = ["INSERT INTO items (code, name, quantity) VALUES (3, 'b', 150)", "UPDATE orders SET code = 3", "DELETE FROM items WHERE code = 2",
               "INSERT INTO items (code, name, quantity) VALUES (2, 'new', 0)"]
# The further columns of items, the move, and the statements that store the quantity.
CASES = {
    "join, ON UPDATE CASCADE": ("", CASCADE, [f"UPDATE {JOIN} SET quantity = {{quantity}} WHERE orders.id = 1"]),
    "join, reinsertion": (", name CHAR(3) DEFAULT 'b'", REINSERTION, [f"UPDATE {JOIN} SET quantity = {{quantity}} WHERE orders.id = 1 AND name = 'b'"]),
    "subquery": (", name CHAR(3) DEFAULT 'b'", REINSERTION, ["UPDATE items SET quantity = {quantity} WHERE code = (SELECT code FROM orders WHERE id = 1)"]),
    "locking read without the primary key": (", name CHAR(3) DEFAULT 'b', label INT AS (code * 10) STORED, KEY (label)", REINSERTION,
                                             ["SELECT label INTO @label FROM items WHERE name = 'b' FOR UPDATE", "UPDATE items SET quantity = {quantity} WHERE label = @label"]),
}


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    read = f"SELECT quantity FROM {JOIN} WHERE orders.id = 1"
    for name, (columns, move, writes) in CASES.items():
        first.run_sql("DROP TABLE IF EXISTS orders, items", f"CREATE TABLE items (code INT PRIMARY KEY, quantity INT{columns})",
                      "CREATE TABLE orders (id INT PRIMARY KEY, code INT, FOREIGN KEY (code) REFERENCES items (code) ON UPDATE CASCADE)",
                      "INSERT INTO items (code, quantity) VALUES (2, 100)", "INSERT INTO orders VALUES (1, 2)", "BEGIN")
        quantity = int(first.run_sql(read).rows[0][0])
        second.run_sql("UPDATE items SET quantity = quantity + 50 WHERE code = 2", *([] if is_control else move))
        for statement in (*writes, "COMMIT"):
            if (result := first.try_statement(statement.format(quantity=quantity + 1))).error_code is not None:
                break
        stored = str(second.run_sql(read))
        yield f"{name}: error 1213 and quantity 150", f"{result} and quantity {stored}", stored != "150"


run_reproduction(reproduce_bug)
