"""A transaction gets 1213 in every attempt if other clients keep changing what its writes or locking reads have read. In MySQL they would wait.

--control omits those clients.
"""
import itertools
import threading

from harness import start_thread
from reproduction import run_reproduction

MAX_ATTEMPT_COUNT = 30
INSERT_EVENT, UPDATE_COUNTER = "INSERT INTO events VALUES ({fresh_id}, 0)", "UPDATE counters SET amount = amount + 1 WHERE id = 1"
# The two statements of the transaction, and those of the other clients.
CASES = {
    "copies of two changing tables": (
        "INSERT INTO sums SELECT {fresh_id}, COUNT(*) FROM events", "INSERT INTO sums SELECT -{fresh_id}, SUM(amount) FROM counters", [INSERT_EVENT, UPDATE_COUNTER]),
    "a copy and then a hot row": ("INSERT INTO sums SELECT {fresh_id}, COUNT(*) FROM events", UPDATE_COUNTER, [INSERT_EVENT, UPDATE_COUNTER]),
    "an insert into a gap that was read": ("SELECT COUNT(*) FROM events WHERE state = 0 FOR UPDATE", INSERT_EVENT, [INSERT_EVENT]),
}
fresh_ids = itertools.count(1)


def repeat_statement(connection, template, stop_event):
    while not stop_event.wait(0.005):
        connection.run_sql(template.format(fresh_id=next(fresh_ids)))


def try_transaction(connection, first, second):
    for template in ("BEGIN", first, "SELECT SLEEP(0.1)", second, "COMMIT"):
        if (result := connection.try_statement(template.format(fresh_id=next(fresh_ids)))).error_code is not None:
            break
    return result


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    for name, (first, second, others) in CASES.items():
        root.run_sql("DROP TABLE IF EXISTS events, counters, sums", "CREATE TABLE events (id INT PRIMARY KEY, state INT, KEY (state))",
                     "CREATE TABLE counters (id INT PRIMARY KEY, amount INT)", "CREATE TABLE sums LIKE counters", "INSERT INTO counters VALUES (1, 0)")
        stop_event = threading.Event()
        writers = [start_thread(repeat_statement, cluster.open_connection(), template, stop_event) for template in ([] if is_control else others)]
        attempt_count, result = 1, try_transaction(root, first, second)
        while result.error_code == 1213 and attempt_count < MAX_ATTEMPT_COUNT:
            attempt_count, result = attempt_count + 1, try_transaction(root, first, second)
        stop_event.set()
        for writer in writers:
            writer.result()
        yield f"{name}: a commit within {MAX_ATTEMPT_COUNT} attempts", f"{result} in attempt {attempt_count}", result.error_code is not None


run_reproduction(reproduce_bug)
