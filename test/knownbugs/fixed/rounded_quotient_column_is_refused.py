"""CREATE TABLE with a generated ROUND(a / b, 6) got 1235. --control rounds to 4 digits."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    statement = f"CREATE TABLE t (id INT PRIMARY KEY, n INT, d INT, ratio DECIMAL(12,6) AS (ROUND(n / d, {4 if is_control else 6})) STORED)"
    yield compare_result(root, statement, "OK", accepts_error=False)


run_reproduction(reproduce_bug)
