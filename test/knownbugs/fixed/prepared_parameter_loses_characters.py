"""A parameter is converted to the character set that the connection had at the prepare. --control prepares under utf8mb4."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, body VARCHAR(9), token VARBINARY(9))", "INSERT INTO t VALUES (1, '😀', '?')")
    insertion, deletion = "INSERT INTO t (id, token) VALUES (?, ?)", "DELETE FROM t WHERE token = ?"
    root.run_sql("SET NAMES " + ("utf8mb4" if is_control else "latin1"))
    # The client prepares each text once.
    root.try_statement(insertion, [2, "a"])
    root.try_statement(deletion, ["a"])
    root.run_sql("SET NAMES utf8mb4")
    root.try_statement(insertion, [3, "Жук"])
    yield compare_result(root, "SELECT HEX(token) FROM t WHERE id = 3", "D096D183D0BA")
    root.run_sql("SET NAMES " + ("utf8mb4" if is_control else "utf8mb3"), "SELECT body INTO @body FROM t WHERE id = 1", "PREPARE copying FROM 'INSERT INTO t (id, body) VALUES (4, ?)'")
    yield compare_result(root, "EXECUTE copying USING @body", "OK", accepts_error=False)
    root.run_sql("SET NAMES utf8mb4")
    root.try_statement(deletion, ["я"])
    yield compare_result(root, "SELECT COUNT(*) FROM t WHERE id = 1", "1")


run_reproduction(reproduce_bug)
