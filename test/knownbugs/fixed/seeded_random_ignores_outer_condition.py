"""RAND(seed) selects other rows than MySQL 8.4 if MySQL moves a condition across a derived table. --control adds a LIMIT, which prevents that."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 1), (2, 2), (3, 5), (4, 10), (5, 1), (6, 7)")
    limit = " LIMIT 99" if is_control else ""
    root.run_sql(f"CREATE VIEW active AS SELECT id FROM t WHERE n > 1{limit}")
    for statement, expected, control_expected in (
        ("SELECT id FROM active WHERE RAND(3) < 0.5", "2 | 3 | 6", "3 | 4"),
        (f"SELECT id FROM (SELECT DISTINCT id FROM t WHERE RAND(3) < 0.5{limit}) q WHERE id > 2", "4 | 5", "3 | 6"),
    ):
        yield compare_result(root, statement, control_expected if is_control else expected)


run_reproduction(reproduce_bug)
