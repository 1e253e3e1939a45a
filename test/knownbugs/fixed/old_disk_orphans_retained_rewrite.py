"""accept-old-disk takes a copy from AFTER a rewrite for one from before it, if the replaced keyspace is still retained.

It advises dropping the intact table, and turns the retained versions into orphaned data. --control runs an instant ALTER TABLE.
"""
# requires: slow
import shutil
import subprocess
import time

from harness import insert_rows, require_condition, start_thread
from operator_support import STORE_NAMES, copy_directories
from reproduction import run_reproduction


def accept_old_disks(cluster):
    """Returns the output of accept-old-disk."""
    cluster.stop_nodes()
    for name in STORE_NAMES:
        shutil.rmtree(cluster.get_data_directory(name))
        subprocess.run(["cp", "-a", cluster.temporary_directory / name, cluster.get_data_directory(name)], check=True)
    startup = start_thread(cluster.try_command, "cluster", "start")
    require_condition(lambda: "accept-old-disk" in cluster.try_command("cluster", "status").stdout, "`cluster status` to name accept-old-disk")
    processes = []
    require_condition(lambda: processes.append(cluster.try_command("cluster", "accept-old-disk", *STORE_NAMES)) or processes[-1].returncode == 0, "exit status 0")
    startup.result()
    cluster.stop_nodes()
    cluster.start_nodes()
    return processes[-1].stderr


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE orders (id INT PRIMARY KEY, amount INT)")
    cluster.run_command("backup", "retain", "--table", "d.orders", "--for", "1h")
    insert_rows(root, "orders", 1000, lambda row_id: f"{row_id}, {row_id}")
    time.sleep(1)
    past_query = f"SELECT COUNT(*) FROM d.orders AS OF TIMESTAMP '{root.run_sql('SELECT NOW(3)')}'"
    time.sleep(1)
    root.run_sql("ALTER TABLE orders " + ("ADD note INT" if is_control else "FORCE"), "DELETE FROM orders WHERE id > 10")
    copy_directories(cluster, STORE_NAMES)
    print("before the acceptance:", cluster.try_sql(past_query))
    time.sleep(4)
    advice = [line for line in accept_old_disks(cluster).splitlines() if "precedes" in line]
    time.sleep(3)
    row_count = str(cluster.try_sql("SELECT COUNT(*) FROM d.orders"))
    yield "no advice to drop the intact table", f"row_count={row_count}; {advice[:1]}", bool(advice)
    past_count = str(cluster.try_sql(past_query, timeout_seconds=10))
    yield "AS OF reads 1000 rows", past_count, past_count != "1000"
    orphan_report = cluster.run_command("cluster", "delete-orphaned-data").strip()
    yield "no orphaned data", orphan_report, not orphan_report.endswith("[]")
    cluster.try_command("cluster", "delete-orphaned-data", "--accept-data-loss")
    time.sleep(3)
    past_count = str(cluster.try_sql(past_query, timeout_seconds=10))
    yield "AS OF reads 1000 rows after delete-orphaned-data", past_count, past_count != "1000"


run_reproduction(reproduce_bug)
