"""A transaction that reads one changing row and increments another of the same table gets 1213 in every attempt, if it finds the second by a join, a subquery or a variable.

No row moves, and the two rows are unrelated. MySQL and 46bd6704 commit the first attempt. --control omits the plain read.
"""
import threading

from harness import start_thread
from reproduction import run_reproduction

MAX_ATTEMPT_COUNT = 30
WRITES = [
    "UPDATE accounts JOIN orders ON accounts.id = orders.account_id SET balance = balance + 1 WHERE orders.id = 1",
    "UPDATE accounts SET balance = balance + 1 WHERE id = (SELECT account_id FROM orders WHERE id = 1)",
    "UPDATE accounts SET balance = balance + 1 WHERE id IN (SELECT account_id FROM orders WHERE id = 1)",
    "UPDATE accounts SET balance = balance + 1 WHERE name = @name",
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
                 "CREATE TABLE orders (id INT PRIMARY KEY, account_id INT)", "INSERT INTO orders VALUES (1, 2)", "SET @name = 'customer'")
    stop_event = threading.Event()
    writers = [start_thread(repeat_increment, cluster.open_connection(), account_id, stop_event) for account_id in (1, 2)]
    read = "SELECT 1" if is_control else "SELECT balance FROM accounts WHERE id = 1"
    for write in WRITES:
        for _ in range(MAX_ATTEMPT_COUNT):
            if (result := try_transaction(root, read, "SELECT SLEEP(0.15)", write)).error_code != 1213:
                break
        yield f"a commit of `{write}` within {MAX_ATTEMPT_COUNT} attempts", str(result), result.error_code is not None
    stop_event.set()
    for writer in writers:
        writer.result()


run_reproduction(reproduce_bug)
