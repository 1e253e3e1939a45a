"""A DELETE with one reference to a common table is rejected for "several references" if its table references itself with SET NULL. --control uses CASCADE."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql(f"CREATE TABLE t (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES t (id) ON DELETE {'CASCADE' if is_control else 'SET NULL'})",
                 "CREATE TABLE listed (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1, NULL), (2, NULL), (3, NULL)", "INSERT INTO listed VALUES (1), (2), (3)")
    for query in ("SELECT id FROM listed EXCEPT SELECT 2", "SELECT id FROM listed ORDER BY RAND() LIMIT 2"):
        root.run_sql("BEGIN")
        result = root.try_statement(f"WITH chosen AS ({query}) DELETE FROM t WHERE id IN (SELECT id FROM chosen)")
        root.run_sql("ROLLBACK")
        yield f"2 deleted rows for the common table `{query}`", f"{result}, {result.affected_rows} rows", result.affected_rows != 2


run_reproduction(reproduce_bug)
