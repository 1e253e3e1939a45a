"""A REPLACE that archives the unique value of each row under a new key marks those rows as reinserted. A transaction that reads one and increments another gets 1213 in nearly every attempt.

--control archives other values.
"""
import itertools
import threading
import time

from harness import start_thread
from reproduction import run_reproduction

ATTEMPT_COUNT = 30


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    second.run_sql("CREATE TABLE tokens (id INT PRIMARY KEY, token VARCHAR(20), use_count INT, UNIQUE KEY (token))", "INSERT INTO tokens VALUES (1, 'a0', 0), (2, 'b0', 0)")
    stopped = threading.Event()

    def rotate_tokens():
        prefix = "x" if is_control else ""
        for number in itertools.takewhile(lambda _: not stopped.is_set(), itertools.count()):
            second.run_sql(f"REPLACE INTO tokens VALUES (1, 'a{number + 1}', 0), (2, 'b{number + 1}', 0), ({10 + 2 * number}, '{prefix}a{number}', 0), ({11 + 2 * number}, '{prefix}b{number}', 0)")
            time.sleep(0.01)

    rotation, conflict_count = start_thread(rotate_tokens), 0
    for _ in range(ATTEMPT_COUNT):
        first.run_sql("BEGIN", "SELECT use_count FROM tokens WHERE id = 1")
        time.sleep(0.1)
        first.run_sql("UPDATE tokens SET use_count = use_count + 1 WHERE id = 2")
        conflict_count += first.try_statement("COMMIT").error_code == 1213
    stopped.set()
    rotation.result()
    yield "commits", f"{conflict_count} of {ATTEMPT_COUNT} attempts got error 1213", conflict_count > ATTEMPT_COUNT // 2


run_reproduction(reproduce_bug)
