"""A large DELETE ... IN (SELECT MAX ... HAVING) LIMIT keeps a row that an earlier cascade adds to the list. --control omits the foreign key."""
from connectors_support import compare_result
from harness import insert_rows
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    foreign_key = "" if is_control else ", FOREIGN KEY (user_id) REFERENCES users (id) ON DELETE CASCADE"
    root.run_sql("CREATE TABLE users (id INT PRIMARY KEY)", f"CREATE TABLE orders (id INT PRIMARY KEY, user_id INT, batch INT{foreign_key})")
    insert_rows(root, "users", 1000, str)
    insert_rows(root, "orders", 1000, lambda row_id: f"{row_id}, {row_id}, {row_id}")
    root.run_sql("INSERT INTO orders VALUES (1001, 1, 2)")
    result = root.try_statement("DELETE FROM users WHERE id IN (SELECT MAX(user_id) FROM orders GROUP BY batch HAVING COUNT(*) = 1) ORDER BY id LIMIT 500")
    yield compare_result(root, "SELECT id FROM users WHERE id IN (2, 501) ORDER BY id", "2 | 501" if result.error_code == 1235 else "2" if is_control else "501")
    yield compare_result(root, "SELECT COUNT(*) FROM users", "1000" if result.error_code == 1235 else "500", accepts_error=False)


run_reproduction(reproduce_bug)
