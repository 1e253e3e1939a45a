"""Transactions that update a private row and insert two keys get 1213 far more often beside batched upserts than those that only insert.

The update makes the commit send a priority timestamp, so its inserts are checked against reservations. --control omits the update.
"""
# requires: slow
import collections
import random
import time

from harness import start_thread
from reproduction import run_reproduction

DURATION_SECONDS = 10


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "CREATE TABLE counters (id INT PRIMARY KEY, owner INT, n INT, KEY (owner))",
                                          "INSERT INTO counters VALUES (1, 1, 0)")
    start_time = time.monotonic()

    def format_rows(row_count):
        first_id = int((time.monotonic() - start_time) * 1000)
        return ",".join(f"({row_id}, 1)" for row_id in sorted(random.sample(range(first_id, first_id + 500), row_count)))

    def count_outcomes(make_statements):
        connection, outcomes = cluster.open_connection(), collections.Counter()
        while time.monotonic() < start_time + DURATION_SECONDS:
            *statements, last_statement = make_statements()
            connection.run_sql(*statements)
            result = connection.try_statement(last_statement)
            outcomes["1213 for a reservation" if "an older statement" in result.error_message else result.error_code or "OK"] += 1
        return outcomes
    writers = [start_thread(count_outcomes, lambda: ["SELECT 1", f"INSERT INTO t VALUES {format_rows(100)} ON DUPLICATE KEY UPDATE n = n + 1"]) for _ in range(6)]
    update = "SELECT 1" if is_control else "UPDATE counters SET n = n + 1 WHERE owner = 1"
    outcomes = count_outcomes(lambda: ["BEGIN", "SELECT n FROM counters WHERE owner = 1", update, f"INSERT IGNORE INTO t VALUES {format_rows(2)}", "COMMIT"])
    for writer in writers:
        writer.result()
    yield "no reservation rejects the inserts of an explicit transaction", str(dict(outcomes)), "1213 for a reservation" in outcomes


run_reproduction(reproduce_bug)
