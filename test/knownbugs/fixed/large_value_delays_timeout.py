"""max_execution_time does not interrupt the parsing of one JSON text.

The statement is timed without and with a timeout of a fifth of that duration. With --control, it sleeps instead.
"""
# requires: slow

import time

from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("SET @document = CONCAT('[', REPEAT('1,', 20000000), '1]')")

    def measure_seconds():
        start_time = time.monotonic()
        root.try_statement("SELECT SLEEP(3)" if is_control else "SELECT JSON_LENGTH(@document)")
        return time.monotonic() - start_time
    timeout_seconds = min(measure_seconds(), measure_seconds()) / 5
    root.run_sql(f"SET max_execution_time = {int(timeout_seconds * 1000)}")
    seconds = measure_seconds()
    yield f"an end within {2 * timeout_seconds:.1f} s", f"{seconds:.1f} s", seconds > 2 * timeout_seconds


run_reproduction(reproduce_bug)
