"""Under READ COMMITTED, COMMIT fails with 1213 without a deadlock or a lost lock, if the result of an earlier constraint check has changed.
MySQL commits each case: it takes no gap lock for a missing parent, and makes the writer of a duplicate wait.

--control runs the other session's statement after the commit.
"""
import concurrent.futures

from harness import start_thread
from reproduction import run_reproduction

CASES = {
    "missing parent, then a successful retry": ("INSERT INTO children VALUES (1, 2)", "INSERT INTO parents VALUES (2)", "INSERT INTO children VALUES (1, 2)"),
    "ignored duplicate": ("INSERT IGNORE INTO parents VALUES (1)", "DELETE FROM parents WHERE id = 1", "INSERT INTO parents VALUES (5)"),
}


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    first.run_sql("CREATE TABLE parents (id INT PRIMARY KEY)", "INSERT INTO parents VALUES (1)", "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED",
                  "CREATE TABLE children (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES parents (id))")
    for name, (check, other_write, own_write) in CASES.items():
        first.run_sql("BEGIN")
        first.try_statement(check)
        pending = start_thread(second.run_sql, "SELECT 0" if is_control else other_write)
        concurrent.futures.wait([pending], 2)
        first.try_statement(own_write)
        result = first.try_statement("COMMIT")
        pending.result()
        if is_control:
            second.run_sql(other_write)
        yield f"{name}: COMMIT succeeds", result, result.error_code is not None


run_reproduction(reproduce_bug)
