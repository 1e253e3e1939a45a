"""One REPLACE passes the unique name of a row to another existing primary key, and the name then changes. An update of that row is lost.

--control keeps the name.
"""
from reproduction import run_reproduction

# Each list of rows moves row 'a' from key 1 to key 2.
REPLACED_ROWS = ["(1, 'b', 20), (2, 'a', 110)", "(2, 'a', 110)"]


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    name = "a" if is_control else "z"
    for rows in REPLACED_ROWS:
        second.run_sql("DROP TABLE IF EXISTS items", "CREATE TABLE items (id INT PRIMARY KEY, name VARCHAR(9), quantity INT, UNIQUE KEY (name))",
                       "INSERT INTO items VALUES (1, 'a', 10), (2, 'b', 20)")
        quantity = int(first.run_sql("BEGIN", "SELECT quantity FROM items WHERE id = 1").rows[0][0])
        second.run_sql(f"REPLACE INTO items VALUES {rows}", f"UPDATE items SET name = '{name}' WHERE name = 'a'")
        first.run_sql(f"UPDATE items SET quantity = {quantity + 1} WHERE name = '{name}'")
        result = first.try_statement("COMMIT")
        yield f"{rows}: error 1213", f"{result}; rows {second.run_sql('SELECT * FROM items')}", result.error_code != 1213


run_reproduction(reproduce_bug)
