"""A restore resolves the names of a view again, so a later column changes the view's rows or fails the restore.

--control adds no column after the view.
"""
# requires: mariadb mariadb-dump
from connectors_support import dump_database, restore_dump
from reproduction import run_reproduction

QUERIES_BY_DATABASE = {
    "captured_name": "SELECT id FROM orders WHERE EXISTS (SELECT 1 FROM parcels WHERE order_id = orders.id AND status = 'open')",
    "ambiguous_name": "SELECT status, kilograms FROM orders JOIN parcels ON order_id = orders.id",
}


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    for database, query in QUERIES_BY_DATABASE.items():
        connection.run_sql(f"CREATE DATABASE {database}", f"USE {database}", "CREATE TABLE orders (id INT PRIMARY KEY, status VARCHAR(10))",
                           "CREATE TABLE parcels (order_id INT PRIMARY KEY, kilograms INT)", "INSERT INTO orders VALUES (1, 'open')",
                           "INSERT INTO parcels VALUES (1, 5)", f"CREATE VIEW report AS {query}")
        if not is_control:
            connection.run_sql("ALTER TABLE parcels ADD COLUMN status VARCHAR(10) NOT NULL DEFAULT 'new'")
        expected = str(connection.run_sql("SELECT * FROM report"))
        dump = dump_database(cluster, database)
        dump.check_returncode()
        actual = restore_dump(cluster, dump.stdout, f"{database}_copy") or str(connection.try_statement(f"SELECT * FROM {database}_copy.report"))
        yield f"{database}: the restored view returns {expected}", actual, actual != expected


run_reproduction(reproduce_bug)
