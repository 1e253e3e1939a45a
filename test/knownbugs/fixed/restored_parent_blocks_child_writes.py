"""backup restore --table publishes a parent that does not fit its child's foreign key, and neither is writable. --control takes the backup after the index."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root, url = cluster.start_with_database(), f"file://{cluster.temporary_directory}/backups"
    root.run_sql("CREATE TABLE customers (id INT PRIMARY KEY, code INT)", "INSERT INTO customers VALUES (1, 10), (2, 20)")
    cluster.run_command("backup", "create", "--to", url)
    root.run_sql("CREATE UNIQUE INDEX by_code ON customers (code)", "CREATE TABLE orders (id INT PRIMARY KEY, code INT, FOREIGN KEY (code) REFERENCES customers (code))")
    if is_control:
        cluster.run_command("backup", "create", "--to", url)
    root.run_sql("SET foreign_key_checks = 0", "DROP TABLE customers", "SET foreign_key_checks = 1")
    process = cluster.try_command("backup", "restore", "--from", url, "--table", "d.customers")
    results = [str(root.try_statement(statement)) for statement in ("INSERT INTO orders VALUES (1, 10)", "DELETE FROM customers WHERE id = 2")]
    yield ("a refused restore, as for CREATE TABLE, or writable tables", f"exit status {process.returncode}; {results}", process.returncode == 0 and results != ["OK", "OK"])


run_reproduction(reproduce_bug)
