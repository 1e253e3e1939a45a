"""Under REPEATABLE READ, an update is lost if its row has replaced another one's primary key, and the write finds it through a join.

Another client adds 50 to a quantity of 100, moves the row from code 2 to the code of a deleted row, and inserts a new row at code 2.
The transaction adds 1 to what it has read. --control moves the row to a code that the snapshot lacks.
"""
from reproduction import run_reproduction

JOIN = "items JOIN orders ON items.code = orders.code"


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    read, new_code = f"SELECT quantity FROM {JOIN} WHERE orders.id = 1", 4 if is_control else 3
    first.run_sql("CREATE TABLE items (code INT PRIMARY KEY, quantity INT)",
                  "CREATE TABLE orders (id INT PRIMARY KEY, code INT, FOREIGN KEY (code) REFERENCES items (code) ON UPDATE CASCADE)",
                  "INSERT INTO items VALUES (2, 100), (3, 7)", "INSERT INTO orders VALUES (1, 2)", "BEGIN")
    quantity = int(first.run_sql(read).rows[0][0])
    second.run_sql("UPDATE items SET quantity = quantity + 50 WHERE code = 2", "DELETE FROM items WHERE code = 3",
                   f"UPDATE items SET code = {new_code} WHERE code = 2", "INSERT INTO items VALUES (2, 0)")
    result = first.try_statement(f"UPDATE {JOIN} SET quantity = {quantity + 1} WHERE orders.id = 1")
    if result.error_code is None:
        result = first.try_statement("COMMIT")
    stored = str(second.run_sql(read))
    yield "error 1213 and quantity 150", f"{result} and quantity {stored}", stored != "150"


run_reproduction(reproduce_bug)
