"""CREATE UNIQUE INDEX fails an open transaction with 1213. The new index identifies rows in a snapshot that precedes it.

--control creates no index.
"""
from reproduction import run_reproduction

# A case has the rows (id, position, total), and the statement that prepares them for the index.
CASES = [("(1, 1, 0), (2, 2, 0)", "UPDATE items SET position = position - 1"), ("(1, 5, 0), (2, 7, 0), (3, 5, 0)", "UPDATE items SET position = id + 3")]


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    for rows, renumbering in CASES:
        second.run_sql("DROP TABLE IF EXISTS items", "CREATE TABLE items (id INT PRIMARY KEY, position INT, total INT)", f"INSERT INTO items VALUES {rows}")
        first.run_sql("BEGIN", "SELECT total FROM items WHERE id = 1")
        second.run_sql(renumbering)
        if not is_control:
            second.run_sql("CREATE UNIQUE INDEX by_position ON items (position)")
        first.run_sql("UPDATE items SET total = total + 1 WHERE id = 2")
        result = first.try_statement("COMMIT")
        yield f"{renumbering}: a commit", str(result), result.error_code is not None


run_reproduction(reproduce_bug)
