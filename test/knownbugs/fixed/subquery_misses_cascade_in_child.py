"""A correlated subquery on a child table misses the statement's own cascades, so other rows change than in MySQL 8.4. --control omits the foreign keys."""
from connectors_support import compare_result
from reproduction import run_reproduction

# Each case has the statement, MySQL's users with the foreign keys, and MySQL's users without them.
CASES = [
    ("DELETE FROM users WHERE (SELECT COUNT(*) FROM follows WHERE follower = users.id) = 1", "2,0 | 4,0", "2,0 | 3,0"),
    ("DELETE FROM users WHERE (SELECT COUNT(*) FROM follows WHERE followee = users.id) >= 1", "2,0 | 4,0", "no rows"),
]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    foreign_keys = "" if is_control else "".join(f", FOREIGN KEY ({name}) REFERENCES users (id) ON DELETE CASCADE" for name in ("follower", "followee"))
    for statement, expected, expected_in_control in CASES:
        root.run_sql("DROP TABLE IF EXISTS follows, users", "CREATE TABLE users (id INT PRIMARY KEY, n INT DEFAULT 0)",
                     f"CREATE TABLE follows (follower INT, followee INT, PRIMARY KEY (follower, followee){foreign_keys})",
                     "INSERT INTO users (id) VALUES (1), (2), (3), (4)", "INSERT INTO follows VALUES (1, 2), (3, 1), (3, 4), (4, 3)")
        if root.try_statement(statement).error_code != 1235:
            description, actual, is_bug = compare_result(root, "SELECT * FROM users ORDER BY id", expected_in_control if is_control else expected)
            yield f"{description} after `{statement}`, or error 1235", actual, is_bug


run_reproduction(reproduce_bug)
