"""A string with a fraction for an integer parameter makes MySQL 8.4 use the declared types of the others. --control sends an integer string."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (n INT PRIMARY KEY)", "INSERT INTO t VALUES (7)")
    expected = "0.3750000000" if is_control else "0.3529"
    result = root.try_statement("SELECT ROUND(?, 6) / (n + ?) FROM t", [3, "1" if is_control else "1.5"])
    yield expected, str(result), str(result) != expected and not result.is_sql_error()


run_reproduction(reproduce_bug)
