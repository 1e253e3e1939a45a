"""export-keyspace exits 0 and exchanges two columns of a table that was imported or truncated, if only its CREATE TABLE and ALTER TABLE are repeated.

--control uses INSERT instead of the import, and DELETE instead of TRUNCATE.
"""
# requires: slow
from reproduction import run_reproduction
from upgrades_support import accept_old_meta

DEFINITION_STATEMENTS = ["CREATE TABLE {} (id INT PRIMARY KEY, price INT)", "ALTER TABLE {} ADD COLUMN quantity INT AFTER id"]
INSERT = "INSERT INTO {} (id, quantity, price) VALUES (1, 2, 300)"
TABLES = ["truncated", "imported"]


def create_tables(connection):
    connection.run_sql(*[statement.format(table) for table in TABLES for statement in DEFINITION_STATEMENTS])


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE known (id INT PRIMARY KEY)")
    cluster.copy_meta_directories()
    create_tables(root)
    root.run_sql("DELETE FROM truncated" if is_control else "TRUNCATE truncated", INSERT.format("truncated"))
    if is_control:
        root.run_sql(INSERT.format("imported"))
    else:
        path = cluster.temporary_directory / "rows.csv"
        path.write_text("id,quantity,price\n1,2,300\n")
        cluster.run_command("import", "--table", "d.imported", str(path))
    keyspace_ids = {table: max(int(descriptor["start_key"][:8], 16) for descriptor in cluster.list_ranges("--table", f"d.{table}")) for table in TABLES}
    root.run_sql("SELECT SLEEP(2)")
    accept_old_meta(cluster)
    root = cluster.open_connection()
    create_tables(root)
    for table in TABLES:
        process = cluster.try_command("cluster", "export-keyspace", str(keyspace_ids[table]), "--as", f"d.{table}")
        root.run_sql("SELECT 1", *process.stdout.splitlines())
        rows = str(root.run_sql(f"SELECT id, quantity, price FROM {table}"))
        is_refused = process.returncode != 0 and not process.stdout
        yield f"{table} has 1,2,300, or a failure without output", f"{rows} with exit status {process.returncode} and stderr={process.stderr!r}", not is_refused and rows != "1,2,300"
        if not is_control:
            root.run_sql(f"TRUNCATE {table}")
            root.run_sql(*cluster.run_command("cluster", "export-keyspace", str(keyspace_ids[table]), "--as", f"d.{table}").splitlines())
            rows = str(root.run_sql(f"SELECT id, quantity, price FROM {table}"))
            yield f"{table} has 1,2,300 after TRUNCATE", rows, rows != "1,2,300"


run_reproduction(reproduce_bug)
