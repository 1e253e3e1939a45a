"""JSON_VALID of a bare number of 20 digits is 0 in a generated column and a CHECK, and 1 in MySQL 8.4. --control stores 17 digits."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    number = "89014103211118510720"[:17 if is_control else None]
    root.run_sql("CREATE TABLE t (body VARCHAR(100), is_valid INT AS (JSON_VALID(body)) STORED)", f"INSERT INTO t (body) VALUES ('{number}')",
                 "CREATE TABLE checked (body VARCHAR(100), CHECK (JSON_VALID(body)))")
    yield compare_result(root, "SELECT is_valid, JSON_VALID(body) FROM t", "1,1", accepts_error=False)
    root.try_statement(f"INSERT INTO checked VALUES ('{number}')")
    yield compare_result(root, "SELECT COUNT(*) FROM checked", "1", accepts_error=False)
    root.run_sql("CREATE TABLE computed (body VARCHAR(100), is_valid INT AS (JSON_VALID(body)))")
    result = root.try_statement(f"INSERT INTO computed (body) VALUES ('{number}')")
    yield compare_result(root, "SELECT is_valid FROM computed", "no rows" if result.error_code == 1235 and not is_control else "1", accepts_error=False)


run_reproduction(reproduce_bug)
