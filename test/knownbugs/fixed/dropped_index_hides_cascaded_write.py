"""A foreign key's action writes a table whose index was dropped. Its transaction must not be backdated to before a reader of that index.

--control keeps the index.
"""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    second.run_sql(
        "CREATE TABLE closures (id INT PRIMARY KEY)", "CREATE TABLE owners (id INT PRIMARY KEY)", "INSERT INTO owners VALUES (1)",
        "CREATE TABLE bookings (id INT PRIMARY KEY, room INT, owner_id INT, KEY by_room (room, owner_id), FOREIGN KEY (owner_id) REFERENCES owners (id) ON UPDATE CASCADE)",
        "INSERT INTO bookings VALUES (1, 1, 1)")
    first.run_sql("BEGIN", "SELECT COUNT(*) FROM closures FOR UPDATE")
    second.run_sql("BEGIN", "SELECT COUNT(*) FROM bookings FORCE INDEX (by_room) WHERE room = 1 AND owner_id = 2 FOR UPDATE", "INSERT INTO closures VALUES (1)", "COMMIT")
    if not is_control:
        second.run_sql("DROP INDEX by_room ON bookings")
    result = first.try_statement("UPDATE owners SET id = 2 WHERE id = 1")
    if result.error_code is None:
        result = first.try_statement("COMMIT")
    yield "error 1213, since each transaction has found no row of the other", str(result), result.error_code != 1213


run_reproduction(reproduce_bug)
