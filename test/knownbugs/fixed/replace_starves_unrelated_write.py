"""Beside single-row REPLACE statements that keep every key, a transaction that reads some rows and writes another by its primary key gets 1213 in every attempt.

No row ever changes its key. The second case reads one replaced row, and updates new rows. --control uses upserts instead of REPLACE.
"""
import random

from reproduction import run_reproduction

ATTEMPT_COUNT, READ_ROW_COUNT, WRITTEN_ID = 30, 100, 1000


def count_conflicts(connection, read, run_other_writes, write):
    conflict_count = 0
    for attempt in range(ATTEMPT_COUNT):
        connection.run_sql("BEGIN", read)
        run_other_writes(attempt)
        result = connection.try_statement(write)
        result = result if result.error_code else connection.try_statement("COMMIT")
        if result.error_code not in (None, 1213):
            raise RuntimeError(f"{result} for `{write}`")
        conflict_count += result.error_code == 1213
    return conflict_count


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second, generator, levels = cluster.open_connection(), random.Random(1), {}
    first.run_sql("CREATE TABLE devices (id INT PRIMARY KEY, level INT, is_checked INT DEFAULT 0)")

    def store_levels(row_ids):
        for row_id in row_ids:
            levels[row_id] = (levels.get(row_id, 0) + generator.randint(1, 9)) % 10
            values = f"INTO devices (id, level) VALUES ({row_id}, {levels[row_id]})"
            second.run_sql(f"INSERT {values} ON DUPLICATE KEY UPDATE level = VALUES(level), is_checked = 0" if is_control else f"REPLACE {values}")
    row_ids = [*range(READ_ROW_COUNT), WRITTEN_ID]
    store_levels(row_ids)
    conflict_count = count_conflicts(first, f"SELECT id, level FROM devices WHERE id < {READ_ROW_COUNT}", lambda _: store_levels(row_ids),
                                     f"UPDATE devices SET is_checked = 1 WHERE id = {WRITTEN_ID}")
    yield "a write of an unread row by its key: no conflict", f"{conflict_count} of {ATTEMPT_COUNT} attempts got 1213", conflict_count > 0
    conflict_count = count_conflicts(first, "SELECT level FROM devices WHERE id = 0", lambda attempt: store_levels([0, WRITTEN_ID + 1 + attempt]),
                                     f"UPDATE devices SET is_checked = 1 WHERE id > {WRITTEN_ID}")
    yield "a write of new rows: no conflict", f"{conflict_count} of {ATTEMPT_COUNT} attempts got 1213", conflict_count > 0


run_reproduction(reproduce_bug)
