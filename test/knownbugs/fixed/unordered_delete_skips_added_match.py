"""DELETE ... LIMIT without ORDER BY keeps a row that its cascade adds to the list, and MySQL 8.4 deletes it. --control omits the foreign key."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    foreign_key = "" if is_control else ", FOREIGN KEY (user_id) REFERENCES users (id) ON DELETE CASCADE"
    root.run_sql("CREATE TABLE users (id INT PRIMARY KEY)", f"CREATE TABLE orders (user_id INT, batch INT{foreign_key})",
                 "INSERT INTO users VALUES (1), (2), (3), (4)", "INSERT INTO orders VALUES (1, 1), (2, 1), (3, 2), (4, 2)")
    result = root.try_statement("DELETE FROM users WHERE id IN (SELECT MIN(user_id) FROM orders GROUP BY batch) LIMIT 2")
    yield compare_result(root, "SELECT id FROM users ORDER BY id", "1 | 2 | 3 | 4" if result.error_code == 1235 else "2 | 4" if is_control else "3 | 4")


run_reproduction(reproduce_bug)
