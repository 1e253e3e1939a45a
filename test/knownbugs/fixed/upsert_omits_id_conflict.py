"""An upsert that assigns an id which MySQL would have reserved, although no row needs it, succeeds instead of failing with 1869.

With --control, the assigned id is reserved for a row of the statement.
"""
# requires: slow

from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, u INT UNIQUE)", "INSERT INTO t (u) VALUES (1), (2)")
    result = root.try_statement(f"INSERT INTO t VALUES (NULL, 1), ({'NULL' if is_control else 50}, 3) ON DUPLICATE KEY UPDATE id = 4")
    yield "error 1869", result, result.error_code != 1869


run_reproduction(reproduce_bug)
