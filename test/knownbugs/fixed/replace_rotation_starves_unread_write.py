"""Beside a multi-row REPLACE that keeps every primary key and reassigns unique ranks, a transaction that reads one row and increments another gets 1213 in every attempt.

The written row is never read, and takes no value of the read row. --control keeps the ranks.
"""
from reproduction import run_reproduction

ATTEMPT_COUNT, ROW_COUNT, WRITTEN_ID = 30, 20, 10


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()

    def format_rows(offset):
        return "INTO players (id, ranking) VALUES " + ", ".join(f"({row_id}, {(row_id + offset) % ROW_COUNT})" for row_id in range(ROW_COUNT))

    first.run_sql("CREATE TABLE players (id INT PRIMARY KEY, ranking INT UNIQUE, view_count INT DEFAULT 0)", "INSERT " + format_rows(0))
    conflict_count = 0
    for attempt in range(1, ATTEMPT_COUNT + 1):
        first.run_sql("BEGIN", "SELECT ranking FROM players WHERE id = 1")
        second.run_sql("REPLACE " + format_rows(0 if is_control else attempt))
        first.run_sql(f"UPDATE players SET view_count = view_count + 1 WHERE id = {WRITTEN_ID}")
        result = first.try_statement("COMMIT")
        if result.error_code not in (None, 1213):
            raise RuntimeError(f"{result} for COMMIT")
        conflict_count += result.error_code == 1213
    yield "an increment of an unread row by its key: no conflict", f"{conflict_count} of {ATTEMPT_COUNT} attempts got 1213", conflict_count > 0


run_reproduction(reproduce_bug)
