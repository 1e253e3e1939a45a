"""Under REPEATABLE READ, an update of a moved row is still lost if the transaction writes or locks that row before its first plain read of the table.

Another client adds 50 to a quantity of 100 and moves the row. The transaction adds 1 to what it reads. --control leaves the primary key unchanged.
"""
from reproduction import run_reproduction

ONE_COMMIT = ["UPDATE items SET position = 3 WHERE name = 'b'"]
TWO_COMMITS = ["DELETE FROM items WHERE position = 2", "INSERT INTO items VALUES (3, 'b', 150, 0)", "INSERT INTO items VALUES (2, 'new', 0, 0)"]
FIRST_WRITE = "UPDATE items SET visit_count = visit_count + 1 WHERE name = 'b'"
# The table's further key, the move, the first statement on the table, the plain read's condition, and the last write's condition.
CASES = {
    "write first, no unique key": ("KEY (name)", ONE_COMMIT, FIRST_WRITE, "name = 'b' ORDER BY position LIMIT 1", "name = 'b'"),
    "write first, unique key": ("UNIQUE (name)", ONE_COMMIT, FIRST_WRITE, "position = 2", "name = 'b'"),
    "lock first": ("KEY (name)", TWO_COMMITS, "SELECT position FROM items WHERE name = 'b' FOR UPDATE", "name = 'b'", "position = {position}"),
}


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    for name, (key, move, first_statement, read_condition, write_condition) in CASES.items():
        first.run_sql("DROP TABLE IF EXISTS items", f"CREATE TABLE items (position INT PRIMARY KEY, name VARCHAR(9), quantity INT, visit_count INT, {key})",
                      "INSERT INTO items VALUES (1, 'a', 0, 0), (2, 'b', 100, 0)", "START TRANSACTION WITH CONSISTENT SNAPSHOT")
        second.run_sql("UPDATE items SET quantity = quantity + 50 WHERE name = 'b'", *([] if is_control else move))
        position = (first.run_sql(first_statement).rows or [[None]])[0][0]
        result = first.try_statement(f"SELECT quantity FROM items WHERE {read_condition}")
        if result.error_code is None:
            result = first.try_statement(f"UPDATE items SET quantity = {int(result.rows[0][0]) + 1} WHERE {write_condition.format(position=position)}")
        if result.error_code is None:
            result = first.try_statement("COMMIT")
        quantity = str(second.run_sql("SELECT quantity FROM items WHERE name = 'b'"))
        yield f"{name}: error 1213 and quantity 150, or OK and 151", f"{result} and quantity {quantity}", quantity not in ("150", "151")


run_reproduction(reproduce_bug)
