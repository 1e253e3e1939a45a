"""A row above 16 MiB that a dump has restored fails later changes of its table. --control restores a smaller row."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, n INT, body LONGTEXT, note TEXT)", "SET @OLD_TIME_ZONE = @@TIME_ZONE, SQL_MODE = 'NO_AUTO_VALUE_ON_ZERO'",
                 f"INSERT INTO t VALUES (1, 1, REPEAT('x', (16 << 20) - 2000), REPEAT('y', {1000 if is_control else 4000}))", "SET SQL_MODE = DEFAULT")
    for statement in ("ALTER TABLE t MODIFY n VARCHAR(9)", "UPDATE t SET id = 2"):
        yield compare_result(root, statement, "OK", accepts_error=False)


run_reproduction(reproduce_bug)
