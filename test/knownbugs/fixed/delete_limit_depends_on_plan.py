"""DELETE ... LIMIT on a table that references itself deletes other rows than MySQL 8.4 if only one of the two plans sorts.

A row that a cascade has deleted counts towards the LIMIT only after a sort. --control uses clauses for which both plans sort, or neither does.
"""
from reproduction import run_reproduction

# Each case is the clauses, their control, and the ids that MySQL leaves for both. Row 2 is a child of row 1.
CASES = [
    ("WHERE shop = 1 ORDER BY id", "ORDER BY id", "4"),  # Only MySQL avoids the sort.
    ("ORDER BY id, shop", "ORDER BY id + 0", "3 | 4"),  # Only MySQL sorts.
]


def check_cases(connection, is_control):
    for case_index, (clauses, control_clauses, expected) in enumerate(CASES):
        table = f"categories_{case_index}"
        connection.run_sql(
            f"CREATE TABLE {table} (id INT PRIMARY KEY, parent INT, shop INT, KEY (shop), FOREIGN KEY (parent) REFERENCES {table} (id) ON DELETE CASCADE)",
            f"INSERT INTO {table} VALUES (1, NULL, 1), (2, 1, 1), (3, NULL, 1), (4, NULL, 1)")
        statement = f"DELETE FROM {table} {control_clauses if is_control else clauses} LIMIT 2"
        actual = connection.run_sql(statement, f"SELECT id FROM {table} ORDER BY id")
        yield f"{expected} after `{statement}`", actual, str(actual) != expected


if __name__ == "__main__":
    run_reproduction(lambda cluster, is_control: check_cases(cluster.start_with_database(), is_control))
