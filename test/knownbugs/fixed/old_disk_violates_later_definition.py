"""After accept-old-disk, rows violate later constraints, nothing names them, and a backup that verifies does not restore.

--control takes the copy after the rows are deleted.
"""
import json
import subprocess

from harness import wait_until
from operator_support import STORE_NAMES, accept_old_disks, copy_directories
from reproduction import run_reproduction

DELETIONS = ["DELETE FROM orders WHERE id = 2", "DELETE FROM items WHERE id > 1"]
VIOLATIONS = ["d.orders", "row id=2: column amount is NULL", "d.items", "row id=2: column code", "row id=3: column quantity", "row id=4: the row violates CHECK constraint is_positive",
              "foreign key of_order", "the row 5 has no parent"]


def is_verification_done(cluster):
    status = json.loads(cluster.run_command("cluster", "status", "--json"))
    return not any(table["is_pending"] for table in status.get("unverified_tables", []))


def reproduce_bug(cluster, is_control):
    root, url = cluster.start_with_database(), f"file://{cluster.temporary_directory}/backups"
    root.run_sql("CREATE TABLE orders (id INT PRIMARY KEY, amount BIGINT, KEY by_amount (amount))", "INSERT INTO orders VALUES (1, 1), (2, NULL)",
                 "CREATE TABLE items (id INT PRIMARY KEY, code VARCHAR(9), quantity BIGINT, order_id INT, KEY by_order (order_id))",
                 "INSERT INTO items VALUES (1, 'a', 1, 1), (2, 'too long', 1, 1), (3, 'a', 5000000000, 1), (4, 'a', -1, 1), (5, 'a', 1, 9)", *DELETIONS * is_control)
    copy_directories(cluster, STORE_NAMES)
    cluster.open_connection().run_sql(
        *DELETIONS, "ALTER TABLE orders MODIFY amount BIGINT NOT NULL", "ALTER TABLE items MODIFY code VARCHAR(3), MODIFY quantity INT, ADD CONSTRAINT is_positive CHECK (quantity > 0)",
        "ALTER TABLE items ADD CONSTRAINT of_order FOREIGN KEY (order_id) REFERENCES orders (id)")
    accept_old_disks(cluster)
    cluster.run_command("backup", "create", "--to", url)
    subprocess.run([cluster.binary, "backup", "verify", "--from", url], check=True, capture_output=True)
    process = cluster.try_command("backup", "restore", "--from", url, "--table", "d.orders", "--as", "d.restored_orders")
    yield "a verified backup restores", f"exit status {process.returncode}: {process.stderr.strip()[-150:]}", process.returncode != 0
    rows, expected_rows = str(cluster.try_sql("SELECT * FROM d.restored_orders")), "1,1" if is_control else "1,1 | 2,NULL"
    yield f"the restored rows {expected_rows}", rows, rows != expected_rows

    wait_until(lambda: is_verification_done(cluster), 120)
    status = cluster.run_command("cluster", "status")
    if is_control:
        yield "no invalid row", status, "INVALID" in status
        return
    yield f"`cluster status` names {VIOLATIONS}", status, not all(violation in status for violation in VIOLATIONS)
    report = cluster.try_command("index", "verify", "d.restored_orders", "by_amount").stdout
    yield "the verification of the index names row 2", report, "(invalid values) -> primary key (2)" not in report

    cluster.open_connection().run_sql("DELETE FROM items WHERE id = 3", "UPDATE items SET code = 'b', quantity = 1, order_id = 1 WHERE id > 1")
    process, status = cluster.try_command("cluster", "verify-rows", "d.items"), cluster.run_command("cluster", "status")
    yield "the repaired table passes", process.stdout + process.stderr + status, process.returncode != 0 or "INVALID rows in d.items" in status
    process = cluster.try_command("cluster", "verify-rows", "d.orders")
    yield "the other table fails", process.stdout, process.returncode != 1 or "row id=2" not in process.stdout


run_reproduction(reproduce_bug)
