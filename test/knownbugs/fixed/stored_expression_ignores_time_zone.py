"""Generated columns, CHECK constraints and unique expressions of a TIMESTAMP use UTC, where MySQL 8.4 uses the session's zone. --control stays in UTC."""
from limitations_support import check_statements
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql(f"SET time_zone = '{'+00:00' if is_control else '+09:00'}'")
    yield check_statements(root, ["CREATE TABLE days (id INT PRIMARY KEY, ts TIMESTAMP, day DATE AS (DATE(ts)) STORED)", "INSERT INTO days (id, ts) VALUES (1, '2027-01-02 03:00:00')"],
                           "SELECT day, DATE(ts) FROM days", "2027-01-02,2027-01-02")
    yield check_statements(root, ["CREATE TABLE shifts (id INT PRIMARY KEY, ts TIMESTAMP, CHECK (HOUR(ts) BETWEEN 9 AND 17))",
                                  "INSERT INTO shifts VALUES (1, '2027-01-02 10:00:00')", "INSERT INTO shifts VALUES (2, '2027-01-02 22:00:00')"], "SELECT HOUR(ts) FROM shifts", "10")
    yield check_statements(root, ["CREATE TABLE daily (id INT PRIMARY KEY, ts TIMESTAMP, UNIQUE KEY ((DATE(ts))))", "INSERT INTO daily VALUES (1, '2027-01-02 03:00:00')",
                                  "INSERT IGNORE INTO daily VALUES (2, '2027-01-02 12:00:00'), (3, '2027-01-01 12:00:00')"],
                           "SELECT id, DATE(ts) FROM daily ORDER BY id", "1,2027-01-02 | 3,2027-01-01")


run_reproduction(reproduce_bug)
