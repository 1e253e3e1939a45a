"""SHOW CREATE TABLE fails with 1412 in an ordinary transaction after another session has renamed the column of a foreign key.

--control renames another column.
"""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE settings (id INT PRIMARY KEY)", "CREATE TABLE parent (id INT PRIMARY KEY)",
                 "CREATE TABLE child (id INT PRIMARY KEY, note INT, parent_id INT, FOREIGN KEY (parent_id) REFERENCES parent (id))")
    session = cluster.open_connection()
    session.run_sql("SET autocommit = 0", "SELECT * FROM settings")
    root.run_sql(f"ALTER TABLE child RENAME COLUMN {'note' if is_control else 'parent_id'} TO renamed")
    result = session.try_statement("SHOW CREATE TABLE child")
    yield "a definition", result.error_message or "a definition", result.error_code is not None


run_reproduction(reproduce_bug)
