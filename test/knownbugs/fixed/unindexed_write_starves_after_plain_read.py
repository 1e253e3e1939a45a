"""A transaction that reads one changing row and increments another of the same table gets 1213 in every attempt, if its conditions count as matching every row.

That holds for a comparison of an unindexed column with a variable, and for the 64th condition on a table. No row moves. --control omits the plain read.
"""
from reproduction import run_reproduction

MAX_ATTEMPT_COUNT = 12
INCREMENT = "UPDATE accounts SET balance = balance + 1 WHERE "
CASES = {
    "a variable": [INCREMENT + "name = @name"],
    "64 conditions": [INCREMENT + f"id IN ({2 + index}, {100 + index})" for index in range(64)],
}


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    other = cluster.open_connection()
    root.run_sql("CREATE TABLE accounts (id INT PRIMARY KEY, name VARCHAR(9), balance INT)", "INSERT INTO accounts VALUES (1, 'fees', 0), (2, 'customer', 0)", "SET @name = 'customer'")
    for name, writes in CASES.items():
        for _ in range(MAX_ATTEMPT_COUNT):
            root.run_sql("BEGIN", "SELECT 1" if is_control else "SELECT balance FROM accounts WHERE id = 1")
            other.run_sql(INCREMENT + "id <= 2")
            root.run_sql(*writes)
            if (result := root.try_statement("COMMIT")).error_code != 1213:
                break
        yield f"{name}: a commit within {MAX_ATTEMPT_COUNT} attempts", str(result), result.error_code is not None


run_reproduction(reproduce_bug)
