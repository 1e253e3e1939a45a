"""An UPDATE with IN or EXISTS that assigns its key and then reads it stores other values than MySQL. --control omits the subquery."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, previous_id INT)", "CREATE TABLE selected (id INT PRIMARY KEY, t_id INT, KEY (t_id))",
                 "INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)", "INSERT INTO selected VALUES (1, 1), (2, 1), (3, 2), (4, 3)")
    condition = "id IN (1, 2, 3)" if is_control else "id IN (SELECT t_id FROM selected)"
    update = root.try_statement(f"UPDATE t SET id = id + 100, previous_id = id WHERE {condition}")
    expected = "1,0 | 2,0 | 3,0" if update.is_sql_error() else "101,101 | 102,102 | 103,103" if is_control else "101,1 | 102,2 | 103,3"
    yield compare_result(root, "SELECT id, previous_id FROM t ORDER BY id", expected)


run_reproduction(reproduce_bug)
