"""In a repeated hour, a later window, or one over a join, sorts by instants, and in MySQL 8.4 by local times. --control uses a fixed offset."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("SET time_zone = '+00:00'", "CREATE TABLE s (id INT PRIMARY KEY, at TIMESTAMP NULL)",
                 "INSERT INTO s VALUES (1, '2024-11-03 05:50:00'), (2, '2024-11-03 06:10:00')", f"SET time_zone = '{'-05:00' if is_control else 'America/New_York'}'")
    yield compare_result(root, "SELECT ROW_NUMBER() OVER (ORDER BY id), ROW_NUMBER() OVER (ORDER BY at) FROM s ORDER BY id", "1,1 | 2,2" if is_control else "1,2 | 2,1")
    yield compare_result(root, "SELECT ROW_NUMBER() OVER (ORDER BY s.at) FROM s JOIN s other USING (id) ORDER BY id", "1 | 2" if is_control else "2 | 1")


run_reproduction(reproduce_bug)
