"""In the hour that a zone repeats, RANGE frames have other rows than in MySQL 8.4. --control uses UTC."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    times = ("04:50", "05:30", "05:50", "06:10", "06:30", "07:10")
    root.run_sql("SET time_zone = '+00:00'", "CREATE TABLE samples (id INT PRIMARY KEY, at TIMESTAMP NULL)",
                 "INSERT INTO samples VALUES " + ", ".join(f"({index}, '2024-11-03 {time}:00')" for index, time in enumerate(times)),
                 f"SET time_zone = '{'+00:00' if is_control else 'America/New_York'}'")
    for frame, universal_counts, local_counts in (("INTERVAL 30 MINUTE PRECEDING", "112221", "113333"), ("UNBOUNDED PRECEDING", "123456", "125556")):
        expected = " | ".join(universal_counts if is_control else local_counts)
        result = root.try_statement(f"SELECT COUNT(*) OVER (ORDER BY at RANGE {frame}) FROM samples ORDER BY id")
        yield f"{expected} or error 1235 for RANGE {frame}", str(result), result.error_code != 1235 and str(result) != expected


run_reproduction(reproduce_bug)
