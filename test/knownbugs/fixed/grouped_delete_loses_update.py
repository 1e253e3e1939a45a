"""An autocommit DELETE of a hot row shares a commit group with another client's upsert of that key, so the key gets neither a tombstone nor a replacement mark.

The deleting client inserts the row again under another key. A transaction that has read it before then overwrites the change. --control deletes between BEGIN and COMMIT, which joins no group.
"""
import threading
import time

from harness import start_thread
from reproduction import run_reproduction

ATTEMPT_COUNT, WRITER_COUNT = 40, 8


def reproduce_bug(cluster, is_control):
    reader = cluster.start_with_database()
    mover = cluster.open_connection()
    mover.run_sql("CREATE TABLE items (id INT PRIMARY KEY, name VARCHAR(9), quantity INT, hit_count INT DEFAULT 0)")
    stop = threading.Event()

    def count_hits():
        connection = cluster.open_connection()
        while not stop.is_set():
            connection.run_sql("INSERT INTO items VALUES (1, 'new', 0, 1) ON DUPLICATE KEY UPDATE hit_count = hit_count + 1")

    writers = [start_thread(count_hits) for _ in range(WRITER_COUNT)]
    time.sleep(0.5)
    lost_count = 0
    for _ in range(ATTEMPT_COUNT):
        mover.run_sql("DELETE FROM items WHERE id = 9", "UPDATE items SET name = 'a', quantity = 10 WHERE id = 1")
        time.sleep(0.03)
        quantity = int(reader.run_sql("BEGIN", "SELECT quantity FROM items WHERE id = 1").rows[0][0])
        deletion = "DELETE FROM items WHERE id = 1"
        mover.run_sql(*(["BEGIN", deletion, "COMMIT"] if is_control else [deletion]), "INSERT INTO items VALUES (9, 'a', 110, 0)")
        result = reader.try_statement(f"UPDATE items SET quantity = {quantity + 1} WHERE id = 9")
        if result.error_code is None:
            result = reader.try_statement("COMMIT")
        if result.error_code not in (None, 1213):
            raise RuntimeError(f"{result} for UPDATE or COMMIT")
        lost_count += int(mover.run_sql("SELECT quantity FROM items WHERE id = 9").rows[0][0]) == 11
        time.sleep(0.03)
    stop.set()
    for writer in writers:
        writer.result()
    yield "error 1213 in each attempt", f"{lost_count} of {ATTEMPT_COUNT} attempts overwrote quantity 110 with 11", lost_count > 0


run_reproduction(reproduce_bug)
