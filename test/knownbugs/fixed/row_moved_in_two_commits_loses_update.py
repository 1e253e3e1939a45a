"""Under REPEATABLE READ, an update is lost if its row is deleted and inserted under another primary key by two commits, and a new row gets the old key.

The table has no other unique key. --control leaves the primary keys unchanged.
"""
from reproduction import run_reproduction

KEY_CHANGES = ["DELETE FROM items WHERE position = 2", "INSERT INTO items VALUES (3, 'b', 150)", "INSERT INTO items VALUES (2, 'new', 0)"]


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    first.run_sql("CREATE TABLE items (position INT PRIMARY KEY, name VARCHAR(9), quantity INT)", "INSERT INTO items VALUES (1, 'a', 0), (2, 'b', 100)", "BEGIN")
    quantity = int(first.run_sql("SELECT quantity FROM items WHERE position = 2").rows[0][0])
    second.run_sql("UPDATE items SET quantity = quantity + 50 WHERE name = 'b'", *([] if is_control else KEY_CHANGES))
    results = [first.try_statement(text) for text in (f"UPDATE items SET quantity = {quantity + 1} WHERE name = 'b'", "COMMIT")]
    actual = str(second.run_sql("SELECT quantity FROM items WHERE name = 'b'"))
    yield "error 1213 and quantity 150", f"{[str(result) for result in results]} and quantity {actual}", actual != "150"


run_reproduction(reproduce_bug)
