"""MySQL 8.4 sorts by cost although a key has the order, and then stops at a row that a cascade has deleted. This server continues up to the LIMIT.

--control uses an order that no key has.
"""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE comments (id INT PRIMARY KEY, parent_id INT, day INT, KEY (day), FOREIGN KEY (parent_id) REFERENCES comments (id) ON DELETE CASCADE)",
                 "INSERT INTO comments VALUES " + ", ".join(f"({row_id}, {'NULL' if row_id % 4 == 1 else row_id - 1}, {row_id // 3})" for row_id in range(1, 61)),
                 f"DELETE FROM comments WHERE day IN (1, 2, 3) ORDER BY {'id + 0' if is_control else 'id'} LIMIT 5")
    yield compare_result(root, "SELECT COUNT(*) FROM comments", "58", accepts_error=False)


run_reproduction(reproduce_bug)
