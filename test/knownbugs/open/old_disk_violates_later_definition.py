"""After accept-old-disk, a row violates a later NOT NULL, and a backup that verifies does not restore.

--control takes the copy after the rows are deleted.
"""
import subprocess

from operator_support import STORE_NAMES, accept_old_disks, copy_directories
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root, url = cluster.start_with_database(), f"file://{cluster.temporary_directory}/backups"
    deletions = ["DELETE FROM orders WHERE id = 2"]
    root.run_sql("CREATE TABLE orders (id INT PRIMARY KEY, amount BIGINT, KEY by_amount (amount))", "INSERT INTO orders VALUES (1, 1), (2, NULL)", *(deletions if is_control else []))
    copy_directories(cluster, STORE_NAMES)
    cluster.open_connection().run_sql(*deletions, "ALTER TABLE orders MODIFY amount BIGINT NOT NULL")
    accept_old_disks(cluster)
    cluster.run_command("backup", "create", "--to", url)
    subprocess.run([cluster.binary, "backup", "verify", "--from", url], check=True, capture_output=True)
    process = cluster.try_command("backup", "restore", "--from", url, "--table", "d.orders", "--as", "d.restored_orders")
    yield "a verified backup restores", f"exit status {process.returncode}: {process.stderr.strip()[-150:]}", process.returncode != 0


run_reproduction(reproduce_bug)
