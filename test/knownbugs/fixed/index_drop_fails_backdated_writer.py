"""DROP INDEX fails an open transaction with 1213, although no transaction has read the index. A write may no longer be backdated past the drop.

--control keeps the index.
"""
from reproduction import run_reproduction

# A case has a name, the schema change, and the statement that the worker sends after it.
CASES = [
    ("an insert into the table", "DROP INDEX unused ON results", "INSERT INTO results VALUES (2, 0, 0)"),
    ("an update of a column outside the index", "DROP INDEX unused ON results", "UPDATE results SET total = total + 1 WHERE id = 1"),
    ("an insert after the replacement of an index", "ALTER TABLE results DROP INDEX unused, ADD INDEX unused (note, total)", "INSERT INTO results VALUES (2, 0, 0)"),
]


def reproduce_bug(cluster, is_control):
    worker = cluster.start_with_database()
    other = cluster.open_connection()
    for name, schema_change, statement in CASES:
        other.run_sql(
            "DROP TABLE IF EXISTS results, tasks", "CREATE TABLE tasks (id INT PRIMARY KEY, state INT, KEY (state))", "INSERT INTO tasks VALUES (1, 0)",
            "CREATE TABLE results (id INT PRIMARY KEY, total INT, note INT, KEY unused (note))", "INSERT INTO results VALUES (1, 0, 0)")
        worker.run_sql("BEGIN", "UPDATE tasks SET state = 1 WHERE state = 0")
        other.run_sql("INSERT INTO tasks VALUES (2, 0)")
        if not is_control:
            other.run_sql(schema_change)
        result = worker.try_statement(statement)
        if result.error_code is None:
            result = worker.try_statement("COMMIT")
        worker.run_sql("ROLLBACK")
        yield f"{name}: a commit", str(result), result.error_code is not None


run_reproduction(reproduce_bug)
