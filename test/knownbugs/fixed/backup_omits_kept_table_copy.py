"""accept-old-meta keeps the rows of a CREATE TABLE ... SELECT under the statement's internal name, and a backup omits that table.

--control renames the table before the backup.
"""
from backups_support import create_backup, get_backup_url
from harness import require_condition, start_thread
from reproduction import run_reproduction
from upgrades_support import accept_old_meta


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2)")
    # The statement lasts until the lock is released.
    root.run_sql("SELECT GET_LOCK('copy', 0)")
    copy = start_thread(cluster.open_connection().run_sql, "CREATE TABLE copied AS SELECT id FROM orders WHERE GET_LOCK('copy', 100 + id) = 1")
    require_condition(lambda: len(root.run_sql("SHOW TABLES").rows) == 2, "the internal table")
    name = next(row[0] for row in root.run_sql("SHOW TABLES").rows if row[0] != "orders")
    cluster.copy_meta_directories()
    root.run_sql("SELECT RELEASE_LOCK('copy')")
    copy.result()
    accept_old_meta(cluster)
    root = cluster.open_connection()
    if is_control:
        root.run_sql(f"RENAME TABLE {name} TO renamed")
        name = "renamed"
    expected = str(root.run_sql(f"SELECT id FROM {name} ORDER BY id"))
    create_backup(cluster)
    root.run_sql("DROP DATABASE d")
    cluster.run_command("backup", "restore", "--from", get_backup_url(cluster))
    actual = str(root.try_statement(f"SELECT id FROM d.{name} ORDER BY id"))
    yield "1 | 2 before the backup and after the restore", f"{expected}; {actual}", (expected, actual) != ("1 | 2", "1 | 2")


run_reproduction(reproduce_bug)
