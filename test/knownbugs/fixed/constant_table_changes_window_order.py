"""In a repeated hour, a window beside a table of one constant row sorts by local times, and in MySQL 8.4 by instants. --control uses a fixed offset."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    connection.run_sql("SET time_zone = '+00:00'", "CREATE TABLE samples (id INT PRIMARY KEY, sensor INT NOT NULL, at TIMESTAMP NULL)", "CREATE TABLE sensors (id INT PRIMARY KEY)",
                       "INSERT INTO sensors VALUES (1), (2)", "INSERT INTO samples VALUES (1, 1, '2026-10-25 00:45:00'), (2, 1, '2026-10-25 01:15:00')",
                       f"SET time_zone = '{'+01:00' if is_control else 'Europe/Berlin'}'")
    for tail in ["JOIN sensors ON sensors.id IN (1)", "WHERE sensor = 1 AND EXISTS (SELECT 1 FROM sensors WHERE sensors.id = samples.sensor)",
                 "WHERE NOT EXISTS (SELECT 1 FROM sensors WHERE sensors.id > 7)"]:
        yield compare_result(connection, f"SELECT samples.id, RANK() OVER (ORDER BY at) FROM samples {tail} ORDER BY samples.id", "1,1 | 2,2")
    # MySQL joins these tables, and then sorts by local times.
    for tail in ["WHERE sensor IN (SELECT DISTINCT id DIV 2 FROM sensors)", "WHERE EXISTS (SELECT 1 FROM sensors WHERE sensors.id = samples.sensor LIMIT 1)",
                 "WHERE sensor = 1 AND NOT EXISTS (SELECT 1 FROM sensors WHERE sensors.id = samples.sensor AND sensors.id > samples.id)",
                 ", LATERAL (SELECT id FROM sensors WHERE sensors.id = samples.sensor LIMIT 1) AS latest"]:
        yield compare_result(connection, f"SELECT samples.id, RANK() OVER (ORDER BY at) FROM samples {tail} ORDER BY samples.id", "1,1 | 2,2" if is_control else "1,2 | 2,1")


run_reproduction(reproduce_bug)
