"""START TRANSACTION accepts READ ONLY and WITH CONSISTENT SNAPSHOT, but not both. --control sends one at a time."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    for options in (["READ ONLY", "WITH CONSISTENT SNAPSHOT"], ["WITH CONSISTENT SNAPSHOT", "READ WRITE"]):
        statement = "START TRANSACTION " + ", ".join(options[:1] if is_control else options)
        result = root.try_statement(statement)
        yield f"OK for {statement}", str(result), result.error_code is not None


run_reproduction(reproduce_bug)
