"""Beside transactions that delete one row and insert it again under the same key, a transaction that reads some rows and increments another gets 1213 in every attempt.

No row changes its key, and the written row is never read. --control uses UPDATE instead of DELETE and INSERT.
"""
from reproduction import run_reproduction

ATTEMPT_COUNT, WRITTEN_ID = 30, 1000


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    first.run_sql("CREATE TABLE devices (id INT PRIMARY KEY, name VARCHAR(20) UNIQUE, level INT, check_count INT DEFAULT 0)",
                  f"INSERT INTO devices (id, name, level) VALUES (1, 'n1', 0), ({WRITTEN_ID}, 'n{WRITTEN_ID}', 0)")
    conflict_count = 0
    for attempt in range(1, ATTEMPT_COUNT + 1):
        first.run_sql("BEGIN", "SELECT level FROM devices WHERE id = 1")
        for row_id in (1, WRITTEN_ID):
            level = attempt * 10000 + row_id
            reinsertion = [f"DELETE FROM devices WHERE id = {row_id}", f"INSERT INTO devices (id, name, level) VALUES ({row_id}, 'n{row_id}', {level})"]
            second.run_sql("BEGIN", *([f"UPDATE devices SET level = {level} WHERE id = {row_id}"] if is_control else reinsertion), "COMMIT")
        first.run_sql(f"UPDATE devices SET check_count = check_count + 1 WHERE id = {WRITTEN_ID}")
        result = first.try_statement("COMMIT")
        if result.error_code not in (None, 1213):
            raise RuntimeError(f"{result} for COMMIT")
        conflict_count += result.error_code == 1213
    yield "an increment of an unread row by its key: no conflict", f"{conflict_count} of {ATTEMPT_COUNT} attempts got 1213", conflict_count > 0


run_reproduction(reproduce_bug)
