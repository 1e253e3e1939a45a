"""DROP INDEX fails an open transaction with 1213, although its writes only read that table.

--control keeps the index.
"""
from reproduction import run_reproduction

# A case has a name, the schema change, and the statement that the worker sends after it.
CASES = [
    ("a write that only reads the table", "DROP INDEX unused ON results", "INSERT INTO details SELECT 1, NULL FROM results WHERE id = 1"),
    ("an insert into a child of the table", "DROP INDEX unused ON results", "INSERT INTO details VALUES (1, 1)"),
    ("a write of the table that matches no row", "DROP INDEX unused ON results", "UPDATE results SET note = 1 WHERE id = 2"),
]


def reproduce_bug(cluster, is_control):
    worker = cluster.start_with_database()
    other = cluster.open_connection()
    for name, schema_change, statement in CASES:
        other.run_sql(
            "DROP TABLE IF EXISTS details, results, tasks", "CREATE TABLE tasks (id INT PRIMARY KEY, state INT, KEY (state))", "INSERT INTO tasks VALUES (1, 0)",
            "CREATE TABLE results (id INT PRIMARY KEY, total INT, note INT, KEY unused (note))", "INSERT INTO results VALUES (1, 0, 0)",
            "CREATE TABLE details (id INT PRIMARY KEY, result_id INT, FOREIGN KEY (result_id) REFERENCES results (id))")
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
