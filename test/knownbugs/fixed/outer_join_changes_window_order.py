"""In a repeated hour, a window beside an outer join or an IN on a constant key sorts in another order than MySQL 8.4. --control uses a fixed offset."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    connection.run_sql("SET time_zone = '+00:00'", "CREATE TABLE samples (id INT PRIMARY KEY, sensor INT NOT NULL, at TIMESTAMP NULL)", "CREATE TABLE sensors (id INT PRIMARY KEY)",
                       "INSERT INTO sensors VALUES (1), (2)", "INSERT INTO samples VALUES (1, 1, '2026-10-25 00:45:00'), (2, 1, '2026-10-25 01:15:00')",
                       f"SET time_zone = '{'+01:00' if is_control else 'Europe/Berlin'}'")
    for tail, ranks in [("LEFT JOIN sensors ON sensors.id = 1", "1,2 | 2,1"), ("WHERE sensor = 1 AND sensor IN (SELECT id FROM sensors)", "1,1 | 2,2")]:
        yield compare_result(connection, f"SELECT samples.id, RANK() OVER (ORDER BY at) FROM samples {tail} ORDER BY samples.id", "1,1 | 2,2" if is_control else ranks)


run_reproduction(reproduce_bug)
