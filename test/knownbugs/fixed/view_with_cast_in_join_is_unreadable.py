"""A view that joins on CAST(id AS CHAR) is created under its column's collation, but every read of it is error 1267. --control uses the default collation."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    collation = "utf8mb4_0900_ai_ci" if is_control else "utf8mb4_unicode_ci"
    root.run_sql(f"SET NAMES utf8mb4 COLLATE {collation}", "CREATE TABLE users (id INT PRIMARY KEY)", "INSERT INTO users VALUES (1), (2)",
                 f"CREATE TABLE events (id INT PRIMARY KEY, subject VARCHAR(20)) COLLATE {collation}", "INSERT INTO events VALUES (7, '2')",
                 "CREATE VIEW user_events AS SELECT users.id, events.id event_id FROM users JOIN events ON subject = CAST(users.id AS CHAR)")
    yield compare_result(root, "SELECT * FROM user_events", "2,7", accepts_error=False)


run_reproduction(reproduce_bug)
