"""A write got 1235 for a cascade into a table that it reads, although that changes no later result. MySQL 8.4 runs it. --control omits comments.post_id's foreign key."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    post_key = "" if is_control else ", FOREIGN KEY (post_id) REFERENCES posts (id) ON DELETE CASCADE"
    root.run_sql("CREATE TABLE users (id INT PRIMARY KEY)",
                 "CREATE TABLE posts (id INT PRIMARY KEY, user_id INT, FOREIGN KEY (user_id) REFERENCES users (id) ON DELETE CASCADE)",
                 f"CREATE TABLE comments (id INT PRIMARY KEY, post_id INT, user_id INT, FOREIGN KEY (user_id) REFERENCES users (id) ON DELETE CASCADE{post_key})",
                 "INSERT INTO users VALUES (1), (2)", "INSERT INTO posts VALUES (1, 1), (2, 2)", "INSERT INTO comments VALUES (1, 1, 2), (2, 2, 2)")
    yield compare_result(root, "DELETE FROM users WHERE NOT EXISTS (SELECT 1 FROM comments WHERE user_id = users.id)", "OK", accepts_error=False)


run_reproduction(reproduce_bug)
