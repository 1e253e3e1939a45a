"""A running SUM that shares its named window with MAX differs from MySQL 8.4 in a repeated hour. --control gives each function its own window."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMP NULL, n INT)",
                 "INSERT INTO t VALUES (1, '2024-11-03 05:00:00', 1), (2, '2024-11-03 05:30:00', 2), (3, '2024-11-03 06:00:00', 4), (4, '2024-11-03 06:30:00', 8)",
                 "SET time_zone = 'America/New_York'")
    if is_control:
        yield compare_result(root, "SELECT MAX(n) OVER (ORDER BY at), SUM(n) OVER (ORDER BY at) FROM t ORDER BY id", "1,1 | 8,15 | 1,15 | 8,15")
    else:
        yield compare_result(root, "SELECT MAX(n) OVER w, SUM(n) OVER w FROM t WINDOW w AS (ORDER BY at) ORDER BY id", "1,1 | 8,15 | 1,1 | 8,15")


run_reproduction(reproduce_bug)
