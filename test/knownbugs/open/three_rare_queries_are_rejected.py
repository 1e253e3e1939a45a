"""Three queries that MySQL 8.4 answers fail with error 1235. --control runs an accepted form of each."""
from reproduction import run_reproduction

# Each query, and an accepted form of it.
QUERIES = [
    ("SELECT DATE(MIN(day)) FROM t", "SELECT MIN(DATE(day)) FROM t"),
    ("SELECT id FROM t WHERE name IN (SELECT id FROM t UNION SELECT 'e')", "SELECT id FROM t WHERE name IN (SELECT CAST(id AS CHAR) FROM t UNION SELECT 'e')"),
    ("SELECT COUNT(*) AS a FROM (SELECT id AS a, id AS b FROM t) repeated GROUP BY b HAVING a > 0",
     "SELECT COUNT(*) AS total FROM (SELECT id AS a, id AS b FROM t) repeated GROUP BY b HAVING total > 0"),
]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("SET sql_mode = 'STRICT_TRANS_TABLES'", "CREATE TABLE t (id INT PRIMARY KEY, day DATETIME(3), name VARCHAR(9))", "INSERT INTO t VALUES (1, '0000-00-00', 'e')",
                 "SET sql_mode = DEFAULT")
    for query, accepted_query in QUERIES:
        statement = accepted_query if is_control else query
        result = root.try_statement(statement)
        yield f"one row for `{statement}`", result, len(result.rows or []) != 1


run_reproduction(reproduce_bug)
