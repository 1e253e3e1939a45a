"""MySQL 8.4 compares the digits of JSON_VALUE beyond its RETURNING DECIMAL, unless it uses an index. --control stores no such digit."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, j JSON)", f"INSERT INTO t VALUES (1, JSON_OBJECT('a', {'1.26' if is_control else '1.255'}))")
    value = "JSON_VALUE(j, '$.a' RETURNING DECIMAL(6,2))"
    yield compare_result(root, f"SELECT {value}, {value} = 1.26, {value} * 100 FROM t", "1.26,1,126.00" if is_control else "1.26,0,125.50")
    root.run_sql(f"CREATE VIEW v AS SELECT {value} AS price FROM t")
    yield compare_result(root, "SELECT price * 100 FROM v GROUP BY price WITH ROLLUP", "126.00 | NULL" if is_control else "125.50 | NULL")


run_reproduction(reproduce_bug)
