"""Under REPEATABLE READ, an update is lost if another transaction changes the row's primary key, and another row takes the old key or had the new one.

--control leaves the primary keys unchanged.
"""
from reproduction import run_reproduction

KEY_CHANGES = {
    "insert at the first position": ["UPDATE items SET position = position + 1 ORDER BY position DESC", "INSERT INTO items VALUES (1, 1, 'new', 0)"],
    "removal of the first position": ["DELETE FROM items WHERE position = 1", "UPDATE items SET position = position - 1 ORDER BY position"],
}


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    first.run_sql("CREATE TABLE items (list_id INT, position INT, name VARCHAR(9), quantity INT, PRIMARY KEY (list_id, position))")
    for name, statements in KEY_CHANGES.items():
        first.run_sql("DELETE FROM items", "INSERT INTO items VALUES (1, 1, 'a', 0), (1, 2, 'b', 100), (1, 3, 'c', 0)", "BEGIN")
        quantity = int(first.run_sql("SELECT quantity FROM items WHERE list_id = 1 AND position = 2").rows[0][0])
        second.run_sql("UPDATE items SET quantity = quantity + 50 WHERE name = 'b'", *([] if is_control else statements))
        results = [first.try_statement(text) for text in (f"UPDATE items SET quantity = {quantity + 1} WHERE name = 'b'", "COMMIT")]
        actual = str(second.run_sql("SELECT quantity FROM items WHERE name = 'b'"))
        yield f"{name}: error 1213 and quantity 150", f"{[str(result) for result in results]} and quantity {actual}", actual != "150"


run_reproduction(reproduce_bug)
