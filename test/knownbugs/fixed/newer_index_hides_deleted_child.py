"""A transaction that deletes a parent must not be backdated past the deletion of its last child, also if the child's index is newer than both.

--control changes no index.
"""
from reproduction import run_reproduction

# A case has the schema change, and the parent's action.
CASES = [
    ("ALTER TABLE children DROP INDEX by_parent, ADD INDEX by_parent (parent_id, note)", "RESTRICT"),
    ("ALTER TABLE children DROP INDEX by_parent, ADD INDEX by_parent (parent_id, note)", "CASCADE"),
    ("CREATE INDEX a_narrow ON children (parent_id)", "RESTRICT"),
    ("CREATE UNIQUE INDEX a_narrow ON children (parent_id)", "RESTRICT"),
]


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    for schema_change, action in CASES:
        second.run_sql(
            "DROP TABLE IF EXISTS children, parents, tasks", "CREATE TABLE tasks (id INT PRIMARY KEY, state INT, KEY (state))", "INSERT INTO tasks VALUES (1, 0)",
            "CREATE TABLE parents (id INT PRIMARY KEY)", "INSERT INTO parents VALUES (1)",
            f"CREATE TABLE children (id INT PRIMARY KEY, parent_id INT, note INT, KEY by_parent (parent_id, id, note), FOREIGN KEY (parent_id) REFERENCES parents (id) ON DELETE {action})",
            "INSERT INTO children VALUES (1, 1, 0)")
        first.run_sql("BEGIN", "UPDATE tasks SET state = 1 WHERE state = 0")
        second.run_sql("BEGIN", "INSERT INTO tasks VALUES (2, 0)", "DELETE FROM children WHERE id = 1", "COMMIT")
        if not is_control:
            second.run_sql(schema_change)
        result = first.try_statement("DELETE FROM parents WHERE id = 1")
        if result.error_code is None:
            result = first.try_statement("COMMIT")
        first.run_sql("ROLLBACK")
        yield f"{schema_change}, {action}: error 1213, since the transaction has missed the task and seen the deletion", str(result), result.error_code != 1213


run_reproduction(reproduce_bug)
