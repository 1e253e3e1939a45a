"""A transaction with one scanning DELETE or INSERT ... SELECT fails with 1213 in nearly every attempt beside small writers.

--control omits the small UPDATE statements, and keeps the inserts.
"""
# requires: slow
import random
import threading
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction

ROW_COUNT, USER_COUNT, ATTEMPT_COUNT = 100_000, 2000, 20
CASES = [
    ("DELETE FROM events WHERE is_read = 1", USER_COUNT),
    ("INSERT INTO totals (user_id, event_count) SELECT user_id, COUNT(*) FROM events GROUP BY user_id", 10),
]


def run_writer(connection, template, user_count, stop_event):
    while not stop_event.is_set():
        connection.try_statement(template.format(random.randrange(user_count)))
        time.sleep(0.005)


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE events (id BIGINT PRIMARY KEY AUTO_INCREMENT, user_id INT, is_read INT, KEY (user_id))",
                 "CREATE TABLE totals (id BIGINT PRIMARY KEY AUTO_INCREMENT, user_id INT, event_count INT)")
    insert_rows(root, "events", ROW_COUNT, lambda row_id: f"{row_id}, {row_id % USER_COUNT}, 0")
    templates = ["INSERT INTO events (user_id, is_read) VALUES ({}, 0)"] * 2
    if not is_control:
        templates.append("UPDATE events SET is_read = 1 WHERE user_id = {} AND is_read = 0")
    for statement, user_count in CASES:
        stop_event, commit_count = threading.Event(), 0
        writers = [start_thread(run_writer, cluster.open_connection(), template, user_count, stop_event) for template in templates]
        time.sleep(0.5)
        for _ in range(ATTEMPT_COUNT):
            commit_count += all(root.try_statement(text).error_code is None for text in ("BEGIN", statement, "COMMIT"))
        stop_event.set()
        for writer in writers:
            writer.result()
        yield f"`{statement}`: most of {ATTEMPT_COUNT} attempts commit", f"commit_count={commit_count}", commit_count <= ATTEMPT_COUNT // 2


run_reproduction(reproduce_bug)
