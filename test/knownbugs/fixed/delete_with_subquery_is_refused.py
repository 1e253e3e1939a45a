"""A DELETE gets 1235 although no cascade changes what its subquery reads for another row. --control omits the foreign key comments.parent_id and the view."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    reply_key = "" if is_control else ", FOREIGN KEY (parent_id) REFERENCES comments (id) ON DELETE CASCADE"
    root.run_sql("CREATE TABLE posts (id INT PRIMARY KEY, title CHAR(1))",
                 f"CREATE TABLE comments (id INT PRIMARY KEY, post_id INT, parent_id INT, day INT, FOREIGN KEY (post_id) REFERENCES posts (id) ON DELETE CASCADE{reply_key})",
                 "CREATE TABLE likes (id INT PRIMARY KEY, post_id INT, day INT, FOREIGN KEY (post_id) REFERENCES posts (id) ON DELETE CASCADE)",
                 "CREATE VIEW recent_likes AS SELECT * FROM likes WHERE day > 5", "INSERT INTO posts VALUES (1, 'a'), (2, 'b')",
                 "INSERT INTO comments VALUES (1, 1, NULL, 1), (2, 1, 1, 2), (3, 2, NULL, 9), (4, 2, 3, 9)", "INSERT INTO likes VALUES (1, 1, 1), (2, 2, 9)")
    for condition in ["NOT EXISTS (SELECT 1 FROM comments WHERE post_id = posts.id AND day > 5)",
                      "(SELECT MAX(day) FROM comments WHERE post_id = posts.id) < 5",
                      "EXISTS (SELECT 1 AS a FROM comments WHERE post_id = posts.id AND day < 5 LIMIT 1)",  # Django's Exists()
                      "title = 'a' AND NOT EXISTS (SELECT 1 FROM comments WHERE post_id = posts.id AND day > 5)",  # One row matches.
                      f"NOT EXISTS (SELECT 1 FROM {'likes' if is_control else 'recent_likes'} WHERE post_id = posts.id AND day > 5)"]:
        root.run_sql("BEGIN")
        yield compare_result(root, f"DELETE FROM posts WHERE {condition}", "OK", accepts_error=False)
        root.run_sql("ROLLBACK")


run_reproduction(reproduce_bug)
