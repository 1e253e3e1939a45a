"""A row lock expires, so Knex's migration lock admits a second runner. The loser then releases the winner's lock, and a third runner repeats the migration.

The statements and the error handling are those of `migrate.latest` in Knex 3.3.0. With --control, the second runner starts after the first DDL statement.
"""

import concurrent.futures

from harness import start_thread
from reproduction import run_reproduction

RELEASE_LOCK = "UPDATE knex_migrations_lock SET is_locked = 0"


def acquire_lock(connection):
    connection.run_sql("BEGIN")
    is_acquired = connection.try_statement("UPDATE knex_migrations_lock SET is_locked = 1 WHERE is_locked = 0").affected_rows == 1
    if not is_acquired:
        connection.run_sql("ROLLBACK")
    return is_acquired


def start_migration(connection):
    is_started = connection.try_statement("CREATE TABLE IF NOT EXISTS currencies (id INT PRIMARY KEY)").error_code is None
    if not is_started:
        connection.run_sql(RELEASE_LOCK, "ROLLBACK")
    return is_started


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE knex_migrations_lock (`index` INT AUTO_INCREMENT PRIMARY KEY, is_locked INT)", "INSERT INTO knex_migrations_lock (is_locked) VALUES (0)")
    first, second, third = (cluster.open_connection() for _ in range(3))
    if not acquire_lock(first):
        raise RuntimeError("the first runner has not acquired the lock")
    if is_control:
        start_results = [start_migration(first), acquire_lock(second) and start_migration(second)]
    else:
        second_lock = start_thread(acquire_lock, second)
        concurrent.futures.wait([second_lock], timeout=40)
        start_results = [start_migration(first), second_lock.result() and start_migration(second)]
    start_results.append(acquire_lock(third) and start_migration(third))
    yield "1 runner in the migration", f"{sum(start_results)} runners", sum(start_results) > 1


run_reproduction(reproduce_bug)
