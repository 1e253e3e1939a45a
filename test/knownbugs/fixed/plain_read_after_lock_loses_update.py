"""Under REPEATABLE READ, an update of a moved row is lost if the transaction locks the row, and then reads the same columns with a plain read.

Another client adds 50 to a quantity of 100 and changes the primary key in one UPDATE. The transaction adds 1 to the result of its last read.
--control leaves the primary key unchanged.
"""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    for key in ("KEY (name)", "UNIQUE (name)"):
        first.run_sql("DROP TABLE IF EXISTS items", f"CREATE TABLE items (position INT PRIMARY KEY, name VARCHAR(9), quantity INT, {key})",
                      "INSERT INTO items VALUES (1, 'a', 0), (2, 'b', 100)", "BEGIN", "SELECT * FROM items WHERE position = 1")
        second.run_sql(f"UPDATE items SET quantity = quantity + 50, position = {2 if is_control else 3} WHERE name = 'b'")
        first.run_sql("SELECT * FROM items WHERE name = 'b' FOR UPDATE")
        result = first.try_statement("SELECT quantity FROM items WHERE name = 'b'")
        if result.error_code is None:
            result = first.try_statement(f"UPDATE items SET quantity = {int(result.rows[0][0]) + 1} WHERE name = 'b'")
        if result.error_code is None:
            result = first.try_statement("COMMIT")
        quantity = str(second.run_sql("SELECT quantity FROM items WHERE name = 'b'"))
        yield f"{key}: error 1213 and quantity 150, or OK and 151", f"{result} and quantity {quantity}", quantity not in ("150", "151")


run_reproduction(reproduce_bug)
