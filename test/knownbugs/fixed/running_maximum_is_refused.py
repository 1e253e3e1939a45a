"""A running MAX ordered by (TIMESTAMP, id) got 1235 once the rows span a repeated hour. --control uses a fixed offset."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE s (id INT PRIMARY KEY, at TIMESTAMP NULL, v INT)",
                 "INSERT INTO s VALUES " + ", ".join(f"({row_id}, '2024-11-03 04:00:00' + INTERVAL {row_id * 20} MINUTE, {row_id * 7 % 5})" for row_id in range(12)),
                 f"SET time_zone = '{'-05:00' if is_control else 'America/New_York'}'")
    yield compare_result(root, "SELECT MAX(v) OVER (ORDER BY at, id) FROM s ORDER BY id", "0 | 2" + " | 4" * 10, accepts_error=False)


run_reproduction(reproduce_bug)
