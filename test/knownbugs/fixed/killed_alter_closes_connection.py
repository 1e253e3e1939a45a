"""KILL QUERY of an ALTER TABLE or a RENAME TABLE closes the connection, unless the statement is waiting for another session.

Each statement is killed after growing delays, and then beside an open writer. --control kills nothing.
"""
import time

from harness import require_condition, start_thread
from reproduction import run_reproduction

DELAY_COUNT = 8
# Each statement, and the one that undoes it.
STATEMENTS = [
    ("ALTER TABLE t ADD COLUMN note INT", "ALTER TABLE t DROP COLUMN note"),
    ("ALTER TABLE t MODIFY amount INT NOT NULL", "ALTER TABLE t MODIFY amount INT"),
    ("ALTER TABLE t ADD INDEX by_both (amount, id)", "ALTER TABLE t DROP INDEX by_both"),
    ("ALTER TABLE t DROP INDEX by_amount", "ALTER TABLE t ADD INDEX by_amount (amount)"),
    ("ALTER TABLE t RENAME INDEX by_amount TO renamed", "ALTER TABLE t RENAME INDEX renamed TO by_amount"),
    ("RENAME TABLE t TO renamed", "RENAME TABLE renamed TO t"),
    ("RENAME TABLE t TO renamed, other TO t", "RENAME TABLE t TO other, renamed TO t"),
]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    writer = cluster.open_connection()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, amount INT, KEY by_amount (amount))", "INSERT INTO t VALUES (1, 1)", "CREATE TABLE other (id INT PRIMARY KEY)")

    def get_definition():
        return root.try_statement("SHOW CREATE TABLE t").rows

    def run_killed(statement, undo_statement, wait_before_kill, after_kill=lambda execution: None):
        """Returns the error code, and whether the statement has had an effect."""
        connection, definition = cluster.open_connection(), get_definition()
        connection_id = connection.run_sql("SELECT CONNECTION_ID()").rows[0][0]
        execution = start_thread(connection.try_statement, statement)
        wait_before_kill(definition)
        if not is_control:
            root.run_sql(f"KILL QUERY {connection_id}")
        after_kill(execution)
        error_code = execution.result().error_code
        connection.close_socket()
        has_effect = get_definition() != definition
        if has_effect:
            root.run_sql(undo_statement)
        return error_code, has_effect

    for statement, undo_statement in STATEMENTS:
        start_time = time.monotonic()
        root.run_sql(statement)
        duration = time.monotonic() - start_time
        root.run_sql(undo_statement)
        outcomes = []
        for index in range(DELAY_COUNT):
            outcomes.append(run_killed(statement, undo_statement, lambda _, delay=duration * (index / DELAY_COUNT) ** 2: time.sleep(delay)))
            if outcomes[-1][0] == 2013:
                break
        yield f"`{statement}`: 1317 without an effect, or success", outcomes, not set(outcomes) <= {(1317, False), (None, True)}
        time.sleep(2 * (outcomes[-1][0] == 2013))
        root.try_statement(undo_statement)

    def end_writer(_):
        time.sleep(1)
        writer.try_statement("ROLLBACK")

    for statement, undo_statement in STATEMENTS[3], STATEMENTS[5]:
        writer.run_sql("BEGIN", "UPDATE t SET amount = amount + 1")
        outcome = run_killed(statement, undo_statement, lambda definition: require_condition(lambda: get_definition() != definition, "the change's start"), end_writer)
        yield f"`{statement}` completes once it has started", outcome, outcome != (None, True)


run_reproduction(reproduce_bug)
