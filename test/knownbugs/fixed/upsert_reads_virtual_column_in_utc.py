"""Outside UTC, ON DUPLICATE KEY UPDATE reads a virtual column in UTC and stores that value. --control uses UPDATE."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("SET time_zone = '+05:00'",
                 "CREATE TABLE visits (id INT PRIMARY KEY, at TIMESTAMP NULL, day DATE AS (DATE(at)), previous_day DATE)",
                 "INSERT INTO visits (id, at) VALUES (1, '2024-01-02 03:00:00'), (2, '2024-01-02 03:00:00')")
    for row_id, value in ((1, "day"), (2, "VALUES(day)")):
        upsert = f"INSERT INTO visits (id, at) VALUES ({row_id}, '2024-01-02 03:00:00') ON DUPLICATE KEY UPDATE previous_day = {value}"
        result = root.try_statement(f"UPDATE visits SET previous_day = day WHERE id = {row_id}" if is_control else upsert)
        actual = str(root.run_sql(f"SELECT day, previous_day FROM visits WHERE id = {row_id}"))
        yield f"2024-01-02,2024-01-02 as in MySQL, or an error, for {value}", actual, not result.is_sql_error() and actual != "2024-01-02,2024-01-02"


run_reproduction(reproduce_bug)
