"""A YEAR column accepts a DOUBLE that is less than 1 outside its range. --control uses whole numbers."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE years (value YEAR)")
    for literal in ("2156e0", "-1e0") if is_control else ("2155.5e0", "-0.7e0"):
        result = root.try_statement(f"INSERT INTO years VALUES ({literal})")
        yield f"error 1264 for {literal}", str(result), not result.is_sql_error()


run_reproduction(reproduce_bug)
