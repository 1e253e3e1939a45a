"""A view with RAND(seed) gives other rows than MySQL 8.4 within a subquery. --control adds a LIMIT to the view."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 5), (2, 4), (3, 3), (4, 2), (5, 1), (6, 6), (7, 9), (8, 8)")
    if root.try_statement(f"CREATE VIEW sample AS SELECT id, n FROM t WHERE RAND(3) < 0.5 {'LIMIT 99' if is_control else ''}").error_code == 1235:
        return
    yield compare_result(root, "SELECT id FROM t WHERE id IN (SELECT id FROM sample) ORDER BY id", "2 | 3 | 6 | 7")
    yield compare_result(root, "SELECT id FROM t WHERE id NOT IN (SELECT id FROM sample) ORDER BY id", "1 | 4 | 5 | 8")
    yield compare_result(root, "SELECT (SELECT COUNT(*) FROM sample) FROM t", " | ".join(["4"] * 8))


run_reproduction(reproduce_bug)
