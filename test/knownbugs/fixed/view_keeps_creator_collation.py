"""A string that a view computes from a number had the collation of the view's creator. In MySQL 8.4 it has the reader's. --control uses one collation."""
from reproduction import run_reproduction


def check_collation(connection, is_control):
    if not is_control:
        connection.run_sql("SET NAMES utf8mb4 COLLATE utf8mb4_bin")
    connection.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (10)", "CREATE VIEW v AS SELECT HEX(id) AS digits FROM t")
    actual = str(connection.run_sql("SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci", "SELECT COUNT(*) FROM v WHERE digits = 'a'"))
    yield "1 row", actual, actual != "1"


if __name__ == "__main__":
    run_reproduction(lambda cluster, is_control: check_collation(cluster.start_with_database(), is_control))
