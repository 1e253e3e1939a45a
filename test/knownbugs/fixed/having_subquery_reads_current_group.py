"""MySQL 8.4 gives a subquery's HAVING the values of another group if it groups in a temporary table. --control lets it group through an index."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql(f"CREATE TABLE t (a INT PRIMARY KEY, b INT{', KEY (b)' if is_control else ''})", "INSERT INTO t VALUES (1, 1), (2, 2)",
                 "CREATE TABLE w (x INT)", "INSERT INTO w VALUES (0), (1), (2), (3)")
    yield compare_result(root, "SELECT SUM(b) - 1 AS b, (SELECT x FROM w HAVING x = b) FROM t GROUP BY t.b", "0,0 | 1,1" if is_control else "0,NULL | 1,0")
    yield compare_result(root, "SELECT b FROM t GROUP BY b HAVING (SELECT MAX(x + 0 * b) FROM w GROUP BY x HAVING MAX(x - b) = 0) = 1", "1" if is_control else "no rows")


run_reproduction(reproduce_bug)
