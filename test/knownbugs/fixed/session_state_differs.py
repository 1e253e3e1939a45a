"""A prepared statement takes a later SET NAMES for its literals, and a rejected write ends SET TRANSACTION READ ONLY. --control omits SET NAMES and the first write."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    statement = "SELECT 'a' = 'A', ?"
    root.try_statement(statement, [1])
    if not is_control:
        root.run_sql("SET NAMES utf8mb4 COLLATE utf8mb4_bin")
    result = root.try_statement(statement, [1])
    yield f"1,1 for the second execution of `{statement}`", str(result), str(result) != "1,1"
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "SET TRANSACTION READ ONLY")
    if not is_control:
        root.try_statement("INSERT INTO t VALUES (1)")
    result = root.try_statement("INSERT INTO t VALUES (2)")
    yield "error 1792 for a write after SET TRANSACTION READ ONLY", str(result), result.error_code != 1792


run_reproduction(reproduce_bug)
