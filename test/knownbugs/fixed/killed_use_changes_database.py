"""A USE that KILL QUERY fails with error 1317 still changes the current database. --control sends no KILL."""
# requires: slow
import time

from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE DATABASE e", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE TABLE e.t (id INT PRIMARY KEY)",
                 "CREATE USER u IDENTIFIED BY 'p'", "GRANT ALL ON d.* TO u", "GRANT ALL ON e.* TO u", "FLUSH PRIVILEGES")
    connection = cluster.open_connection(user="u", password="p")
    kill_statement = f"KILL QUERY {connection.run_sql('SELECT CONNECTION_ID()')}"
    failure_count, deadline = 0, time.monotonic() + 15
    while failure_count < 20 and time.monotonic() < deadline:
        connection.run_sql("USE d")
        root.write_packet(b"\x03" + (b"USE d" if is_control else kill_statement.encode()))
        result = connection.try_statement("USE e")
        root.read_packet()
        if result.error_code == 1317:
            failure_count += 1
            connection.run_sql(f"INSERT INTO t VALUES ({failure_count})")
    row_count = str(root.run_sql("SELECT COUNT(*) FROM e.t"))
    yield "each INSERT after a failed `USE e` writes to d.t", f"{row_count} of {failure_count} wrote to e.t", row_count != "0"


run_reproduction(reproduce_bug)
