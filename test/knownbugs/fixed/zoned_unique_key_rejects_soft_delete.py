"""Outside UTC, a unique key on COALESCE(timestamp_column, constant) rejects every row that has a timestamp. --control uses UTC."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql(f"SET time_zone = '{'+00:00' if is_control else '+05:00'}'",
                 "CREATE TABLE users (id INT PRIMARY KEY, email VARCHAR(40), deleted_at TIMESTAMP NULL,"
                 " UNIQUE KEY live_email (email, (COALESCE(deleted_at, '2000-01-01 00:00:00'))))",
                 "INSERT INTO users (id, email) VALUES (1, 'a@example.com')")
    result = root.try_statement("UPDATE users SET deleted_at = NOW() WHERE id = 1")
    yield "OK, as in MySQL and 23a1ea9f", str(result), result.error_code is not None


run_reproduction(reproduce_bug)
