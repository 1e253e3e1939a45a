"""DELETE ... IN (grouped list) LIMIT 500 is error 1235, although no cascade changes another row's match. --control omits LIMIT."""
from harness import insert_rows
from reproduction import run_reproduction

USER_COUNT = 1000
CONDITIONS = (
    "id IN (SELECT user_id FROM orders GROUP BY orders.id HAVING SUM(amount) > 0)",
    "(id, state) IN (SELECT user_id, state FROM orders GROUP BY user_id, state)",
    "id IN (SELECT MAX(user_id) FROM orders GROUP BY batch HAVING COUNT(*) > 1)",
)


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE users (id INT PRIMARY KEY, state INT)",
                 "CREATE TABLE orders (id INT PRIMARY KEY, user_id INT, state INT, amount INT, batch INT, FOREIGN KEY (user_id) REFERENCES users (id) ON DELETE CASCADE)")
    insert_rows(root, "users", USER_COUNT, lambda row_id: f"{row_id}, 1")
    insert_rows(root, "orders", USER_COUNT, lambda row_id: f"{row_id}, {row_id}, 1, 5, {(row_id + 1) // 2}")
    for condition, expected_count in zip(CONDITIONS, (1000, 1000, 500) if is_control else (500, 500, 500), strict=True):
        root.run_sql("BEGIN")
        result = root.try_statement(f"DELETE FROM users WHERE {condition}" + ("" if is_control else " LIMIT 500"))
        root.run_sql("ROLLBACK")
        yield f"{expected_count} deleted rows for `{condition}`", f"{result}, affected_rows={result.affected_rows}", result.affected_rows != expected_count


run_reproduction(reproduce_bug)
