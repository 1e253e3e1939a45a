"""A join of 5,000 rows with an IN of 2,000 values becomes over 10 times slower where it records predicate guards.

--control uses READ COMMITTED, which records none. Each duration is compared with a run under READ COMMITTED.
"""
# requires: slow
import time

from harness import insert_rows
from reproduction import run_reproduction

ROW_COUNT, VALUE_COUNT = 5000, 2000
STATEMENTS = [
    "INSERT INTO t (name) SELECT s.name FROM s LEFT JOIN t ON t.name = s.name AND t.category IN (SELECT id FROM categories) WHERE t.id IS NULL",
    "DELETE t FROM s JOIN t ON t.name = s.name WHERE t.category IN (SELECT id FROM categories)",
    "UPDATE s JOIN t ON t.name = s.name SET t.category = 0 WHERE t.category IN (" + ",".join(map(str, range(1, VALUE_COUNT + 1))) + ")",
]


def measure_seconds(connection, isolation, statement):
    connection.run_sql(f"SET TRANSACTION ISOLATION LEVEL {isolation}", "BEGIN")
    start_time = time.monotonic()
    connection.run_sql(statement, "ROLLBACK")
    return time.monotonic() - start_time


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    connection.run_sql("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(30), category INT)",
                       "CREATE TABLE s (id INT PRIMARY KEY, name VARCHAR(30))", "CREATE TABLE categories (id INT PRIMARY KEY)")
    insert_rows(connection, "t", ROW_COUNT, lambda row_id: f"{row_id}, 'n{row_id}', {row_id % VALUE_COUNT + 1}")
    insert_rows(connection, "s", ROW_COUNT, lambda row_id: f"{row_id}, 'n{row_id}'")
    insert_rows(connection, "categories", VALUE_COUNT, str)
    for statement in STATEMENTS:
        limit_seconds = max(1, 10 * measure_seconds(connection, "READ COMMITTED", statement))
        seconds = measure_seconds(connection, "READ COMMITTED" if is_control else "REPEATABLE READ", statement)
        yield f"{statement[:60]}: under {limit_seconds:.1f} s", f"{seconds:.2f} s", seconds > limit_seconds


run_reproduction(reproduce_bug)
