"""LAST_INSERT_ID of a hexadecimal or bit literal is 0. --control uses a decimal literal."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    for literal in ("16",) if is_control else ("0x10", "b'10000'"):
        result = root.try_statement(f"SELECT LAST_INSERT_ID({literal})")
        yield f"16 for {literal}", str(result), not result.is_sql_error() and str(result) != "16"


run_reproduction(reproduce_bug)
