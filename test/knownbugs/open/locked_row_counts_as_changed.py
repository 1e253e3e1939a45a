"""A write after a plain read gets 1213 if another transaction has locked the row meanwhile and changed nothing. MySQL 8.4 commits it.

With --control, the other transaction reads the row without a lock.
"""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root, other = cluster.start_with_database(), cluster.open_connection()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 0), (2, 0)", "BEGIN", "SELECT v FROM t WHERE id = 1")
    other.run_sql("BEGIN", f"SELECT v FROM t WHERE id = 1 {'' if is_control else 'FOR UPDATE'}", "UPDATE t SET v = 5 WHERE id = 2", "COMMIT")
    error_codes = [root.try_statement(statement).error_code for statement in ("UPDATE t SET v = v + 1 WHERE id = 1", "COMMIT")]
    rows = str(root.run_sql("SELECT * FROM t ORDER BY id"))
    yield "no error, and the rows 1,1 | 2,5", f"error_codes={error_codes} rows={rows}", any(error_codes) or rows != "1,1 | 2,5"


run_reproduction(reproduce_bug)
