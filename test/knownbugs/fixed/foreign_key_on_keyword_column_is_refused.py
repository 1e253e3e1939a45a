"""A foreign key on an unquoted column named position was error 1064. MySQL 8.4 accepts it, and so does this server for the column's definition.

--control quotes the name.
"""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE items (position INT PRIMARY KEY)")
    name = "`position`" if is_control else "position"
    result = root.try_statement(f"CREATE TABLE orders (position INT, FOREIGN KEY ({name}) REFERENCES items ({name}))")
    yield "OK", str(result), result.error_code is not None


run_reproduction(reproduce_bug)
