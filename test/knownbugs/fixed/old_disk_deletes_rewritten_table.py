"""accept-old-disk deletes all rows of a table that was rewritten after the copy, although the copy holds them. --control runs an instant ALTER TABLE."""
# requires: slow
import time

from harness import insert_rows
from operator_support import STORE_NAMES, accept_old_disks, copy_directories
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE orders (id INT PRIMARY KEY, amount INT)")
    insert_rows(root, "orders", 1000, lambda row_id: f"{row_id}, {row_id}")
    range_id = cluster.list_ranges()[0]["id"]
    copy_directories(cluster, STORE_NAMES)
    cluster.open_connection().run_sql("ALTER TABLE orders " + ("ADD note INT" if is_control else "FORCE"))
    time.sleep(10)  # The garbage collector drops the replaced keyspace.
    accept_old_disks(cluster)
    time.sleep(5)
    row_count = str(cluster.try_sql("SELECT COUNT(*) FROM d.orders", timeout_seconds=15))
    is_listed = any(descriptor["id"] == range_id for descriptor in cluster.list_ranges())
    orphan_report = cluster.run_command("cluster", "delete-orphaned-data").strip()
    retired_paths = list(cluster.directory.glob("data/*/retired*"))
    yield ("1000 rows, or their range as orphaned or retired data", f"COUNT(*): {row_count}; is_range_listed={is_listed}; {orphan_report}; retired_paths={retired_paths}",
           row_count != "1000" and not is_listed and orphan_report.endswith("[]") and not retired_paths)


run_reproduction(reproduce_bug)
