"""Disks that are nearly full for a few seconds roll back a restore that has loaded all rows. --control fills them further, so that the load pauses instead."""
# requires: slow root unshare
import os
import time

from harness import start_thread
from reproduction import run_reproduction, set_free_bytes

RESERVE_MEBIBYTES = 256


def reproduce_bug(cluster, is_control):
    mount_points = cluster.mount_store_disks(900)
    root, url = cluster.start_with_database(), f"file://{cluster.temporary_directory}/backups"
    path = cluster.temporary_directory / "orders.csv"
    path.write_text("id,token\n" + "".join(f"{row_id},{os.urandom(100).hex()}\n" for row_id in range(300000)))
    root.run_sql("CREATE TABLE orders (id INT PRIMARY KEY, token VARCHAR(200), KEY by_token (token))")
    cluster.run_command("import", "--table", "d.orders", str(path))
    cluster.run_command("backup", "create", "--to", url)
    root.run_sql("SET GLOBAL index_build_max_rows_per_second = 20000")
    time.sleep(5)  # The stores delete the runs of the import.
    pending = start_thread(cluster.try_command, "backup", "restore", "--from", url, "--table", "d.orders", "--as", "d.restored_orders")
    time.sleep(2)
    for mount_point in mount_points:
        set_free_bytes(mount_point, (RESERVE_MEBIBYTES + (0 if is_control else 85)) << 20)
    root.run_sql("SET GLOBAL index_build_max_rows_per_second = 0")
    time.sleep(10)
    for mount_point in mount_points:
        (mount_point / "padding").unlink()
    exit_status = pending.result().returncode
    yield "the restore pauses, and then succeeds", f"exit status {exit_status}: {cluster.run_command('job', 'list').splitlines()[-1][:260]}", exit_status != 0


run_reproduction(reproduce_bug, namespace_flag="--mount")
