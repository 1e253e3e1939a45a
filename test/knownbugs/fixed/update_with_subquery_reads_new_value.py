"""An UPDATE with IN reads an earlier assignment's value, and MySQL 8.4 the old one if its join starts with the subquery. --control omits the subquery."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)", "CREATE TABLE selected (id INT PRIMARY KEY)",
                 "INSERT INTO t VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0)", "INSERT INTO selected VALUES (1), (2), (3), (4)")
    condition = "id < 3" if is_control else "id IN (SELECT id FROM selected WHERE id < 3)"
    update = root.try_statement(f"UPDATE t SET a = a + 1, b = a WHERE {condition}")
    yield compare_result(root, "SELECT b FROM t ORDER BY id", "0 | 0 | 0" if update.error_code == 1235 else "2 | 3 | 0" if is_control else "1 | 2 | 0")
    root.run_sql("CREATE TABLE ranged (id INT PRIMARY KEY, k INT, n INT, KEY (k))", "INSERT INTO ranged VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0)",
                 "CREATE TABLE listed (id INT PRIMARY KEY)", "INSERT INTO listed VALUES (2), (3)")
    update = root.try_statement(f"UPDATE ranged SET k = k + 100, n = k IN ({'2, 3' if is_control else 'SELECT id FROM listed'}) WHERE k > 1")
    expected = "1,0 | 2,0 | 3,0" if update.is_sql_error() else "1,0 | 102,0 | 103,0" if is_control else "1,0 | 102,1 | 103,1"
    yield compare_result(root, "SELECT k, n FROM ranged ORDER BY id", expected)


run_reproduction(reproduce_bug)
