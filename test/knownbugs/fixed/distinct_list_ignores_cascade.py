"""A DELETE whose IN has DISTINCT or a grouped operand of UNION ignores its own cascades, and deletes other rows than MySQL 8.4. --control makes no cascade change the list."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE accounts (id INT PRIMARY KEY)", "INSERT INTO accounts VALUES (1), (2), (3), (4)", "CREATE TABLE listed (id INT)", "INSERT INTO listed VALUES (9)",
                 "CREATE TABLE transfers (id INT PRIMARY KEY, source INT, target INT, FOREIGN KEY (source) REFERENCES accounts (id) ON DELETE CASCADE, "
                 "FOREIGN KEY (target) REFERENCES accounts (id) ON DELETE CASCADE)",
                 f"INSERT INTO transfers VALUES (1, 4, 1), (2, {4 if is_control else 1}, 2)")
    expected = "3 | 4" if is_control else "2 | 3 | 4"
    for query in ("SELECT DISTINCT target FROM transfers", "SELECT target FROM transfers GROUP BY target HAVING COUNT(*) > 0 UNION SELECT id FROM listed"):
        root.run_sql("BEGIN")
        result = root.try_statement(f"DELETE FROM accounts WHERE id IN ({query})")
        actual = str(result if result.is_sql_error() else root.run_sql("SELECT id FROM accounts ORDER BY id"))
        yield f"error 1235, or the remaining accounts {expected} for `{query}`", actual, actual != expected and result.error_code != 1235
        root.run_sql("ROLLBACK")


run_reproduction(reproduce_bug)
