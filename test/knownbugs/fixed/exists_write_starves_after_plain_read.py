"""A transaction that reads one changing row and increments another of the same table gets 1213 in every attempt, with EXISTS, IN of 300 rows, or MAX(id).

No row moves, and every comparison is on the primary key. --control omits the plain read.
"""
import threading

from harness import start_thread
from reproduction import run_reproduction

MAX_ATTEMPT_COUNT = 20
WRITES = [
    ["UPDATE accounts SET balance = balance + 1 WHERE EXISTS (SELECT 1 FROM orders WHERE orders.id = 1 AND account_id = accounts.id)"],
    ["UPDATE accounts SET balance = balance + 1 WHERE id IN (SELECT account_id FROM orders)"],
    ["UPDATE accounts SET balance = balance + 1 WHERE id = 2", "INSERT INTO reports SELECT MAX(id) FROM accounts"],
]


def repeat_increment(connection, account_id, stop_event):
    while not stop_event.wait(0.005):
        connection.run_sql(f"UPDATE accounts SET balance = balance + 1 WHERE id = {account_id}")


def try_transaction(connection, *statements):
    for statement in ("BEGIN", *statements, "COMMIT"):
        if (result := connection.try_statement(statement)).error_code is not None:
            break
    return result


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE accounts (id INT PRIMARY KEY, name VARCHAR(9), balance INT, KEY (name))", "INSERT INTO accounts VALUES (1, 'fees', 0), (2, 'customer', 0)",
                 "CREATE TABLE orders (id INT PRIMARY KEY, account_id INT)", "CREATE TABLE reports (last_id INT)",
                 "INSERT INTO accounts VALUES " + ", ".join(f"({number}, 'idle', 0)" for number in range(3, 1000)),
                 "INSERT INTO orders VALUES " + ", ".join(f"({number}, {2 * number})" for number in range(1, 301)))
    stop_event = threading.Event()
    writers = [start_thread(repeat_increment, cluster.open_connection(), account_id, stop_event) for account_id in (1, 2)]
    read = "SELECT 1" if is_control else "SELECT balance FROM accounts WHERE id = 1"
    for writes in WRITES:
        for _ in range(MAX_ATTEMPT_COUNT):
            if (result := try_transaction(root, read, "SELECT SLEEP(0.15)", *writes)).error_code != 1213:
                break
        yield f"a commit of `{'; '.join(writes)}` within {MAX_ATTEMPT_COUNT} attempts", str(result), result.error_code is not None
    stop_event.set()
    for writer in writers:
        writer.result()


run_reproduction(reproduce_bug)
