"""Outside UTC, a cascade computes a unique virtual column in UTC, and accepts a duplicate. --control uses UTC."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql(f"SET time_zone = '{'+00:00' if is_control else '+05:00'}'", "CREATE TABLE owners (id INT PRIMARY KEY)",
                 "CREATE TABLE events (id INT PRIMARY KEY, owner_id INT, at TIMESTAMP NULL, day DATE AS (IF(owner_id = 2, DATE(at), NULL)), UNIQUE (day),"
                 " FOREIGN KEY (owner_id) REFERENCES owners (id) ON UPDATE CASCADE)",
                 "INSERT INTO owners VALUES (1)", "INSERT INTO events (id, owner_id, at) VALUES (1, 1, '2024-01-02 03:00:00'), (2, 1, '2024-01-02 15:00:00')")
    result = root.try_statement("UPDATE owners SET id = 2")
    days = root.run_sql("SELECT day FROM events")
    yield "error 1761 as in MySQL, 1062 or 1235 for two rows of one local day", f"{result}, with the days {days}", result.error_code not in (1761, 1062, 1235)


run_reproduction(reproduce_bug)
