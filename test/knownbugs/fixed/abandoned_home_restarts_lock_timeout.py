"""A forwarded write that waits for a row lock gets a whole new innodb_lock_wait_timeout after its home gateway has died.

--control kills no gateway.
"""
# requires: slow

import time

from harness import start_thread
from overload_support import list_configured_nodes, read_metrics
from reproduction import run_reproduction

TIMEOUT_SECONDS, KILL_SECONDS, TOLERANCE_SECONDS = 10, 8, 4
ROW_COUNT, WRITERS_PER_ROW = 12, 3


def time_increment(connection, row_id):
    start_time = time.monotonic()
    result = connection.try_statement(f"UPDATE counters SET total = total + 1 WHERE id = {row_id}")
    return result.error_code, time.monotonic() - start_time


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database("--gateways", "3")
    root.run_sql("CREATE TABLE counters (id INT PRIMARY KEY, total INT)", "INSERT INTO counters VALUES " + ", ".join(f"({row_id}, 0)" for row_id in range(ROW_COUNT)))
    connections = [cluster.open_connection() for _ in range(ROW_COUNT * WRITERS_PER_ROW)]
    for connection in connections:
        connection.run_sql(f"SET innodb_lock_wait_timeout = {TIMEOUT_SECONDS}")
    # The first waits make the rows hot, and connect the gateways.
    root.run_sql("BEGIN", "SELECT * FROM counters FOR UPDATE")
    writers = [start_thread(time_increment, connection, index % ROW_COUNT) for index, connection in enumerate(connections)]
    time.sleep(1)
    root.run_sql("COMMIT")
    for writer in writers:
        writer.result()
    root.run_sql("BEGIN", "SELECT * FROM counters FOR UPDATE")
    writers = [start_thread(time_increment, connection, index % ROW_COUNT) for index, connection in enumerate(connections)]
    time.sleep(KILL_SECONDS)
    cluster.kill_nodes(*([] if is_control else ["gateway-2"]))
    error_codes, durations = zip(*(writer.result() for writer in writers), strict=True)
    metrics = read_metrics(cluster, list_configured_nodes(cluster, "gateway")[0])
    abandoned_count = sum(value for name, value in metrics.items() if "OUTCOME_ABANDONED" in name)
    max_seconds = TIMEOUT_SECONDS + TOLERANCE_SECONDS
    yield (f"error 1205 after {TIMEOUT_SECONDS} to {max_seconds} s",
           f"errors {set(error_codes)} after {min(durations):.1f} to {max(durations):.1f} s, abandoned_count={abandoned_count}",
           set(error_codes) != {1205} or min(durations) < TIMEOUT_SECONDS - 0.1 or max(durations) > max_seconds)


run_reproduction(reproduce_bug)
