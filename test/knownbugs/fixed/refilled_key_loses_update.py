"""One statement moves a row off its key and inserts another row there. That key gets no replacement mark, so a later write of the moved row loses an update.

--control uses two statements of one transaction.
"""
from reproduction import run_reproduction

UPSERT = "INSERT INTO items VALUES {} ON DUPLICATE KEY UPDATE id = 9, quantity = quantity + 100"
# A case has a name, further keys, a statement and its rows, and the later statements of the other client.
CASES = [
    ("an upsert, then a reinsertion", "", UPSERT, ["(1, 'a', 0)", "(1, 'n', 0)"], ["DELETE FROM items WHERE id = 9", "INSERT INTO items VALUES (8, 'z', 110)"]),
    ("an upsert, then 64 moves", "", UPSERT, ["(1, 'a', 0)", "(1, 'n', 0)"], ["UPDATE items SET id = id + 1, name = 'z' WHERE id > 1"] * 64),
    ("REPLACE by a unique name, then a rename", ", UNIQUE KEY (name)", "REPLACE INTO items VALUES {}", ["(9, 'a', 110)", "(1, 'n', 0)"], ["UPDATE items SET name = 'z' WHERE id = 9"]),
]


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    for name, keys, template, rows, later_statements in CASES:
        second.run_sql("DROP TABLE IF EXISTS items", f"CREATE TABLE items (id INT PRIMARY KEY, name VARCHAR(9), quantity INT{keys})", "INSERT INTO items VALUES (1, 'a', 10)")
        quantity = int(first.run_sql("BEGIN", "SELECT quantity FROM items WHERE id = 1").rows[0][0])
        second.run_sql("BEGIN", *map(template.format, rows if is_control else [", ".join(rows)]), "COMMIT", *later_statements)
        first.run_sql(f"UPDATE items SET quantity = {quantity + 1} WHERE name = 'z'")
        result = first.try_statement("COMMIT")
        yield f"{name}: error 1213", f"{result}; rows {second.run_sql('SELECT * FROM items')}", result.error_code != 1213


run_reproduction(reproduce_bug)
