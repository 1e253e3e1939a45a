"""One REPLACE shifts a list by its unique names and fills the vacated keys. Only the last key gets a replacement mark, so an update of another shifted row is lost.

--control uses one statement for each row, in one transaction.
"""
from reproduction import run_reproduction

# A case has a name, the stored rows and those of the REPLACE, which moves row 'a' from key 1.
CASES = [
    ("a shift of two rows", "(1, 'a', 10), (2, 'b', 20)", ["(3, 'b', 20)", "(2, 'a', 110)", "(1, 'n', 0)"]),
    ("a move and a rename in one statement", "(1, 'a', 10)", ["(9, 'a', 110)", "(1, 'n', 0)", "(9, 'z', 110)"]),
]


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    for name, stored_rows, rows in CASES:
        second.run_sql("DROP TABLE IF EXISTS items", "CREATE TABLE items (id INT PRIMARY KEY, name VARCHAR(9), quantity INT, UNIQUE KEY (name))", f"INSERT INTO items VALUES {stored_rows}")
        quantity = int(first.run_sql("BEGIN", "SELECT quantity FROM items WHERE id = 1").rows[0][0])
        second.run_sql("BEGIN", *map("REPLACE INTO items VALUES {}".format, rows if is_control else [", ".join(rows)]), "COMMIT", "UPDATE items SET name = 'z' WHERE name = 'a'")
        first.run_sql(f"UPDATE items SET quantity = {quantity + 1} WHERE name = 'z'")
        result = first.try_statement("COMMIT")
        yield f"{name}: error 1213", f"{result}; rows {second.run_sql('SELECT * FROM items')}", result.error_code != 1213


run_reproduction(reproduce_bug)
