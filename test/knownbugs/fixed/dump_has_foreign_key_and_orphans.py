"""A dump that overlaps ADD FOREIGN KEY exits 0 with the new constraint and the older rows that violate it.

--control adds the constraint before the dump starts.
"""
# requires: mariadb mariadb-dump
import subprocess

from connectors_support import CLIENT_TIMEOUT_SECONDS, make_client_command, restore_dump
from harness import insert_rows
from reproduction import run_reproduction

ORPHAN_QUERY = "SELECT COUNT(*) FROM {0}.shipments WHERE customer_id NOT IN (SELECT id FROM {0}.customers)"
CONSTRAINT_QUERY = "SELECT COUNT(*) FROM information_schema.referential_constraints WHERE constraint_schema = '{0}'"
MIGRATIONS = {
    "existing_key": ("customer_id INT, KEY (customer_id)", [
        "DELETE FROM shipments WHERE customer_id NOT IN (SELECT id FROM customers)",
        "ALTER TABLE shipments ADD FOREIGN KEY (customer_id) REFERENCES customers (id)"]),
    "implicit_key": ("customer_id INT", [
        "DELETE FROM shipments WHERE customer_id NOT IN (SELECT id FROM customers)",
        "ALTER TABLE shipments ADD FOREIGN KEY (customer_id) REFERENCES customers (id)"]),
    "new_unique_key": ("customer_id INT", [
        "DELETE FROM shipments WHERE customer_id NOT IN (SELECT id FROM customers)",
        "CREATE UNIQUE INDEX by_code ON customers (code)",
        "ALTER TABLE shipments ADD FOREIGN KEY (customer_id) REFERENCES customers (code)"]),
}


def check_migration(cluster, database, is_control):
    column, statements = MIGRATIONS[database]
    connection = cluster.open_connection()
    connection.run_sql(f"CREATE DATABASE {database}", f"USE {database}", "CREATE TABLE audit (id INT PRIMARY KEY, body TEXT)",
                       "CREATE TABLE customers (id INT PRIMARY KEY, code INT)", f"CREATE TABLE shipments (id INT PRIMARY KEY, {column})",
                       "INSERT INTO customers VALUES (1, 1)", "INSERT INTO shipments VALUES (1, 1), (2, 99)")
    insert_rows(connection, "audit", 2000, lambda row_id: f"{row_id}, REPEAT('x', 1000)")
    if is_control:
        connection.run_sql(*statements)
    # The rows of `audit` exceed the pipe's buffer, so the dump has its snapshot and blocks before the other tables.
    dump = subprocess.Popen([*make_client_command(cluster, "mariadb-dump"), "--single-transaction", database], stdout=subprocess.PIPE, bufsize=0)
    dump_bytes = b""
    while b"INSERT INTO `audit`" not in dump_bytes:
        if not (chunk := dump.stdout.read(4096)):
            raise RuntimeError(f"expected rows of {database}.audit in the dump")
        dump_bytes += chunk
    if not is_control:
        connection.run_sql(*statements)
    dump_bytes += dump.communicate(timeout=CLIENT_TIMEOUT_SECONDS)[0]
    expected = f"{database}: the dump fails, or restores without an orphan under a constraint"
    if dump.returncode != 0:
        return expected, f"dump exit status {dump.returncode}", False
    if error := restore_dump(cluster, dump_bytes, f"{database}_copy"):
        return expected, f"dump exit status 0; restore: {error}", True
    constraint_count, orphan_count = (str(connection.run_sql(query.format(f"{database}_copy"))) for query in (CONSTRAINT_QUERY, ORPHAN_QUERY))
    return expected, f"dump exit status 0; constraint_count={constraint_count} orphan_count={orphan_count}", "0" not in (constraint_count, orphan_count)


def reproduce_bug(cluster, is_control):
    cluster.start_with_database()
    for database in MIGRATIONS:
        yield check_migration(cluster, database, is_control)


run_reproduction(reproduce_bug)
