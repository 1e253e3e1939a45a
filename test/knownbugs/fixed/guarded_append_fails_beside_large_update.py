"""Transactions that delete and insert a fresh value get 1213 beside a large UPDATE that matches none of their rows.

Their guard counts as an existing row, which a reservation of the whole range covers. --control omits the DELETE, and so the guard.
"""
# requires: slow
import collections
import itertools
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction

ROW_COUNT, DURATION_SECONDS = 60000, 20


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    connection.run_sql("CREATE TABLE t (id INT PRIMARY KEY, state INT, n INT, owner INT, KEY (owner))")
    insert_rows(connection, "t", ROW_COUNT, lambda row_id: f"{row_id}, {row_id % 2}, 0, {row_id}")
    deadline = time.monotonic() + DURATION_SECONDS

    def repeat_statement(template):
        client = cluster.open_connection()
        for row_id in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count(2, 2)):
            client.run_sql(template.format(row_id, row_id - 20))
            time.sleep(0.01)
    writers = [start_thread(repeat_statement, template) for template in (
        f"UPDATE t SET n = n + 1 WHERE state = 1 AND id < {ROW_COUNT - 1000}", "UPDATE t SET state = 1, n = n + 1 WHERE id IN ({0}, {1})")]
    outcomes, owner = collections.Counter(), ROW_COUNT
    while time.monotonic() < deadline:
        owner += 1
        try:
            connection.run_sql("BEGIN", "SELECT 1" if is_control else f"DELETE FROM t WHERE owner = {owner}", f"INSERT INTO t VALUES ({owner}, 5, 0, {owner})", "COMMIT")
            outcomes["OK"] += 1
        except RuntimeError as error:
            outcomes[str(error)[:10]] += 1
        time.sleep(0.02)
    for writer in writers:
        writer.result()
    yield "all appends commit", str(dict(outcomes)), set(outcomes) != {"OK"}


run_reproduction(reproduce_bug)
