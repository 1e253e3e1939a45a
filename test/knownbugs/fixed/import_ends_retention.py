"""An import into a table that a DELETE has emptied ends its past snapshots within seconds. --control omits the import."""
import time

from backups_support import get_server_time
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root, path = cluster.start_with_database(), cluster.temporary_directory / "orders.csv"
    root.run_sql("CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES (1)")
    server_time = get_server_time(root)
    root.run_sql("DELETE FROM orders")
    path.write_text("id\n2\n")
    if not is_control:
        cluster.run_command("import", "--table", "d.orders", str(path))
    time.sleep(4)
    actual = str(root.try_statement(f"SELECT id FROM orders AS OF TIMESTAMP '{server_time}'"))
    yield "the row 1", actual, actual != "1"


run_reproduction(reproduce_bug)
