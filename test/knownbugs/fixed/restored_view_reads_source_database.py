"""A view that names its own database still reads that database after its dump is restored under another name.

--control writes the view without the qualifier.
"""
# requires: mariadb mariadb-dump
from connectors_support import compare_result, dump_database, restore_dump
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    connection.run_sql("CREATE TABLE invoices (id INT PRIMARY KEY, amount INT)", "INSERT INTO invoices VALUES (1, 100), (2, 200)",
                       f"CREATE VIEW revenue AS SELECT SUM(amount) AS total FROM {'' if is_control else 'd.'}invoices")
    dump = dump_database(cluster, "d")
    dump.check_returncode()
    connection.run_sql("UPDATE d.invoices SET amount = 0")
    if error := restore_dump(cluster, dump.stdout, "restored"):
        yield "the dump restores", error, True
        return
    yield compare_result(connection, "SELECT total FROM restored.revenue", "300", accepts_error=False)
    connection.run_sql("DROP DATABASE d")
    error = restore_dump(cluster, dump.stdout, "renamed")
    yield "the dump restores as `renamed` without the database `d`", error or "restored", bool(error)


run_reproduction(reproduce_bug)
