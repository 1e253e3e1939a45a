"""A derived table's IF of a JSON string and a number is 0 in arithmetic. --control stores a JSON number."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, j JSON)", f"INSERT INTO t VALUES (2, JSON_OBJECT('a', {2.5 if is_control else repr('2.5')}))")
    yield compare_result(root, "SELECT TRUNCATE(x, 6) * 3 FROM (SELECT IF(id > 1, j->'$.a', 0.001) x FROM t) q", "7.5")


run_reproduction(reproduce_bug)
