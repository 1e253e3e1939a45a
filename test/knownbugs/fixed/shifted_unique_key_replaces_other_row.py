"""Outside UTC, a unique key on COALESCE(timestamp, datetime) shifts only for some rows: it accepts a duplicate, and REPLACE deletes another row. --control uses UTC."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE slots (id INT PRIMARY KEY, actual TIMESTAMP NULL, planned DATETIME, UNIQUE ((COALESCE(actual, planned))))",
                 "SET time_zone = '+00:00'" if is_control else "SET time_zone = '+05:00'")
    if root.try_statement("INSERT INTO slots VALUES (1, '2024-01-01 10:00:00', NULL)").error_code == 1235:
        yield "error 1235 or the results of MySQL", "error 1235", False
        return
    result = root.try_statement("INSERT INTO slots VALUES (2, NULL, '2024-01-01 10:00:00')")
    yield "error 1062 or 1235 for the same time", str(result), result.error_code not in (1062, 1235)
    root.try_statement("REPLACE INTO slots VALUES (3, NULL, '2024-01-01 05:00:00')")
    result = root.run_sql("SELECT id FROM slots WHERE id = 1")
    yield "row 1 after a REPLACE of another time", str(result), str(result) != "1"


run_reproduction(reproduce_bug)
