"""Two forms of ALTER TABLE give a snapshot a foreign key and a child row without a parent. --control has no such row."""
# requires: mariadb mariadb-dump
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE tree (code VARCHAR(10) PRIMARY KEY, parent_code VARCHAR(10), FOREIGN KEY (parent_code) REFERENCES tree (code))",
                 f"INSERT INTO tree VALUES ('root', NULL), ('leaf', '{'root' if is_control else 'ROOT'}')")
    root.try_statement("ALTER TABLE tree CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_bin")
    orphan_count = str(root.run_sql("SELECT COUNT(*) FROM tree WHERE parent_code NOT IN (SELECT code FROM tree)"))
    yield "no orphan after a change of the collation", f"orphan_count={orphan_count}", orphan_count != "0"

    root.run_sql("CREATE TABLE parent (id INT PRIMARY KEY)", "CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, KEY (parent_id))",
                 f"INSERT INTO child VALUES (1, {'NULL' if is_control else 7})")
    # These are the statements of mariadb-dump --single-transaction.
    dump = cluster.open_connection()
    dump.run_sql("START TRANSACTION WITH CONSISTENT SNAPSHOT")
    root.run_sql("DELETE FROM child", "ALTER TABLE child ADD FOREIGN KEY (parent_id) REFERENCES parent (id)")
    definition = dump.try_statement("SHOW CREATE TABLE child")
    orphans = dump.try_statement("SELECT * FROM child WHERE parent_id IS NOT NULL AND parent_id NOT IN (SELECT id FROM parent)")
    has_constraint = not definition.is_sql_error() and "FOREIGN KEY" in definition.rows[0][1]
    yield ("a snapshot from before ADD FOREIGN KEY gets an error, or not both the constraint and an orphan",
           f"has_constraint={has_constraint}, orphans: {orphans}", has_constraint and bool(orphans.rows))


run_reproduction(reproduce_bug)
