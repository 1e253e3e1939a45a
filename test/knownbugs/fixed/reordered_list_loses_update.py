"""One transaction deletes a list and inserts it in another order. A transaction that has read an item before then overwrites that item's change.

In the second case each position keeps a unique slot. --control deletes and inserts in two commits.
"""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    for slot_column in ("", ", slot INT AS (position + 100) STORED UNIQUE"):
        insert = "INSERT INTO items (position, name, quantity) VALUES "
        second.run_sql("DROP TABLE IF EXISTS items", f"CREATE TABLE items (position INT PRIMARY KEY, name VARCHAR(9), quantity INT{slot_column})", insert + "(1, 'a', 10), (2, 'b', 20)")
        quantity = int(first.run_sql("BEGIN", "SELECT quantity FROM items WHERE position = 1").rows[0][0])
        reordering = ["DELETE FROM items", insert + "(1, 'b', 20), (2, 'a', 110)"]
        second.run_sql(*(reordering if is_control else ["BEGIN", *reordering, "COMMIT"]))
        first.run_sql(f"UPDATE items SET quantity = {quantity + 1} WHERE name = 'a'")
        result = first.try_statement("COMMIT")
        yield f"items{slot_column}: error 1213", f"{result}; rows {second.run_sql('SELECT * FROM items')}", result.error_code != 1213


run_reproduction(reproduce_bug)
