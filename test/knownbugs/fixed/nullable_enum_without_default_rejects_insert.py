"""After DROP DEFAULT on a nullable ENUM, an INSERT that omits the column is error 1364. --control keeps the default."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, state ENUM('a', 'b') DEFAULT 'b')", *([] if is_control else ["ALTER TABLE t ALTER state DROP DEFAULT"]))
    result = root.try_statement("INSERT INTO t (id) VALUES (1)")
    yield "OK, as in MySQL and 23a1ea9f", str(result), result.error_code is not None


run_reproduction(reproduce_bug)
