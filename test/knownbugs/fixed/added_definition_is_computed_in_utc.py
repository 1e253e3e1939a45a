"""Outside UTC, ALTER TABLE adds a stored column or a unique key with the values of UTC if another definition has the same expression. --control changes that expression."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    expression = "DATE(other)" if is_control else "DATE(at)"
    root.run_sql(f"CREATE TABLE copied (id INT PRIMARY KEY, at TIMESTAMP NULL, other TIMESTAMP NULL, day DATE AS ({expression}) STORED)",
                 f"CREATE TABLE visits (id INT PRIMARY KEY, at TIMESTAMP NULL, other TIMESTAMP NULL, day DATE AS (DATE(at)), UNIQUE (id, ({expression})))",
                 "INSERT INTO copied (id, at) VALUES (1, '2024-01-01 22:00:00')", "INSERT INTO visits (id, at) VALUES (1, '2024-01-01 22:00:00'), (2, '2024-01-02 10:00:00')",
                 "SET time_zone = '+05:00'")
    result = root.try_statement("ALTER TABLE copied ADD added DATE AS (DATE(at)) STORED")
    if result.error_code is None:
        result = root.run_sql("SELECT added FROM copied")
    yield "2024-01-02 or error 1235", str(result), result.error_code != 1235 and str(result) != "2024-01-02"
    result = root.try_statement("ALTER TABLE visits ADD UNIQUE ((DATE(at)))")
    yield "error 1062 or 1235 for two rows of one local day", str(result), result.error_code not in (1062, 1235)


run_reproduction(reproduce_bug)
