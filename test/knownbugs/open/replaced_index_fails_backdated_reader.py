"""The replacement of an index fails an open transaction with 1213, if that then searches the new index and an earlier search of it has another result.

--control keeps the index.
"""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    worker = cluster.start_with_database()
    other = cluster.open_connection()
    other.run_sql("CREATE TABLE tasks (id INT PRIMARY KEY, state INT, KEY (state))", "INSERT INTO tasks VALUES (1, 0)",
                  "CREATE TABLE results (id INT PRIMARY KEY, total INT, note INT, KEY by_note (note))", "INSERT INTO results VALUES (1, 0, 0), (2, 0, 1)")
    worker.run_sql("BEGIN", "UPDATE tasks SET state = 1 WHERE state = 0")
    other.run_sql("INSERT INTO tasks VALUES (2, 0)")
    if not is_control:
        other.run_sql("ALTER TABLE results DROP INDEX by_note, ADD INDEX by_note (note, total)")
    worker.run_sql("UPDATE results FORCE INDEX (by_note) SET total = total + 1 WHERE note = 0")
    result = worker.try_statement("COMMIT")
    yield "a commit", str(result), result.error_code is not None


run_reproduction(reproduce_bug)
