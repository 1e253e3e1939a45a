"""INSERT IGNORE and an upsert fail for a row of over 17 MiB that they do not store. --control has a small row."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, n INT, body LONGTEXT)", "INSERT INTO t VALUES (1, 1, 'x')")
    body = f"REPEAT('y', {1000 if is_control else 20 << 20})"
    for statement in (f"INSERT IGNORE INTO t VALUES (1, 5, {body})", f"INSERT INTO t VALUES (1, 5, {body}) ON DUPLICATE KEY UPDATE n = n + 1"):
        yield compare_result(root, statement, "OK", accepts_error=False)
    result = root.try_statement("INSERT IGNORE INTO t VALUES (2, 5, REPEAT('y', 20 << 20))")
    yield "error 1118 for a row that would be stored", str(result), result.error_code != 1118
    yield compare_result(root, "SELECT * FROM t", "1,2,x", accepts_error=False)


run_reproduction(reproduce_bug)
