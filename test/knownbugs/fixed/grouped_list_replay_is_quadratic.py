"""The replay of IN (SELECT ... GROUP BY) aggregates the whole group again for each deleted row. --control puts the groups into a derived table."""
# requires: slow
import time

from harness import insert_rows
from reproduction import run_reproduction

USER_COUNT = 30000
TIMEOUT_SECONDS = 30


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE users (id INT PRIMARY KEY, tenant INT, KEY (tenant))",
                 "CREATE TABLE orders (id INT PRIMARY KEY, user_id INT, tenant INT, status INT, KEY (tenant), FOREIGN KEY (user_id) REFERENCES users (id) ON DELETE CASCADE)")
    insert_rows(root, "users", USER_COUNT, lambda index: f"{index}, {index % 2}")
    insert_rows(root, "orders", 2 * USER_COUNT, lambda index: f"{index}, {(index + 1) // 2}, {(index + 1) // 2 % 2}, {(index + 1) // 2 % 2}")
    groups = "SELECT tenant FROM orders GROUP BY tenant HAVING MAX(status) = 0"
    statement = f"DELETE FROM users WHERE tenant IN ({f'SELECT tenant FROM ({groups}) inactive' if is_control else groups})"
    start_time = time.monotonic()
    result = cluster.open_connection(timeout_seconds=TIMEOUT_SECONDS).try_statement(statement)
    seconds, user_count = time.monotonic() - start_time, str(root.run_sql("SELECT COUNT(*) FROM users"))
    expected = (None, str(USER_COUNT // 2)) if is_control else (1235, str(USER_COUNT))
    yield f"the error and the user count {expected} within {TIMEOUT_SECONDS} s", f"{result}, {user_count} users after {seconds:.1f} s", (result.error_code, user_count) != expected


run_reproduction(reproduce_bug)
