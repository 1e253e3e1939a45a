"""A dump has a foreign key that is newer than its snapshot, but not the unique key that it references. --control adds both before the dump."""
# requires: mariadb mariadb-dump
import subprocess

from harness import insert_rows
from reproduction import run_reproduction

MIGRATION = ["CREATE UNIQUE INDEX by_code ON customers (code)", "ALTER TABLE orders ADD FOREIGN KEY (customer_code) REFERENCES customers (code)"]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE DATABASE restored", "CREATE TABLE audit_log (id INT PRIMARY KEY, entry VARCHAR(200))",
                 "CREATE TABLE customers (id INT PRIMARY KEY, code INT)", "CREATE TABLE orders (id INT PRIMARY KEY, customer_code INT)",
                 "INSERT INTO customers VALUES (1, 10)", "INSERT INTO orders VALUES (1, 10)", *(MIGRATION if is_control else []))
    insert_rows(root, "audit_log", 5000, lambda row_id: f"{row_id}, REPEAT('x', 200)")
    host, port = cluster.sql_addresses[0].rsplit(":", 1)
    login = ["--no-defaults", "-h", host, "-P", port, "-u", "root", f"-p{cluster.get_root_password()}"]
    with subprocess.Popen(["mariadb-dump", *login, "--single-transaction", "d"], stdout=subprocess.PIPE) as dump:
        # The full pipe blocks the dump within its first table.
        text = dump.stdout.read(100_000)
        if not is_control:
            root.run_sql(*MIGRATION)
        text += dump.stdout.read()
    if dump.returncode != 0:
        yield "a dump that fails or restores", f"exit status {dump.returncode}", is_control
        return
    restore = subprocess.run(["mariadb", *login, "restored"], input=text, capture_output=True)
    yield "a dump with exit status 0 restores", restore.stderr.decode().strip()[-200:] or "OK", restore.returncode != 0


run_reproduction(reproduce_bug)
