"""Under REPEATABLE READ, an update is lost if its row has moved to a deleted row's key by UPDATE, and a REPLACE has then changed it in place.

This is row_moved_to_used_key_loses_update with the addition of 50 after the move, by REPLACE. --control adds it by UPDATE.
"""
from reproduction import run_reproduction

JOIN = "items JOIN orders ON items.code = orders.code"


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    read = f"SELECT quantity FROM {JOIN} WHERE orders.id = 1"
    first.run_sql("CREATE TABLE items (code INT PRIMARY KEY, quantity INT)", "CREATE TABLE orders (id INT PRIMARY KEY, code INT)",
                  "INSERT INTO items VALUES (2, 100), (3, 7)", "INSERT INTO orders VALUES (1, 2)", "BEGIN")
    quantity = int(first.run_sql(read).rows[0][0])
    second.run_sql("DELETE FROM items WHERE code = 3", "UPDATE items SET code = 3 WHERE code = 2", "UPDATE orders SET code = 3", "INSERT INTO items VALUES (2, 0)",
                   "UPDATE items SET quantity = 150 WHERE code = 3" if is_control else "REPLACE INTO items VALUES (3, 150)")
    result = first.try_statement(f"UPDATE {JOIN} SET quantity = {quantity + 1} WHERE orders.id = 1")
    if result.error_code is None:
        result = first.try_statement("COMMIT")
    stored = str(second.run_sql(read))
    yield "error 1213 and quantity 150", f"{result} and quantity {stored}", stored != "150"


run_reproduction(reproduce_bug)
