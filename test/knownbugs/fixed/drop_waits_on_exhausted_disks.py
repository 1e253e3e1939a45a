"""Another program keeps the disks of all stores at 0 free bytes. DROP TABLE does not return.

--control leaves the stores the space that they free after the disks have filled.
"""
# requires: slow root unshare

import contextlib
import os
import shutil
import threading
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction


def fill_disks(mount_points, free_bytes):
    for mount_point in mount_points:
        with contextlib.suppress(OSError), open(mount_point / "other_file", "ab", buffering=0) as file:
            file.write(bytes(max(0, shutil.disk_usage(mount_point).free - free_bytes)))


def keep_disks_full(mount_points, stop_event):
    while not stop_event.wait(0.02):
        fill_disks(mount_points, 0)


def reproduce_bug(cluster, is_control):
    mount_points = cluster.mount_store_disks(400)
    root = cluster.start_with_database()
    for number in range(6):
        root.run_sql(f"CREATE TABLE t{number} (id INT PRIMARY KEY, v TEXT, w INT, KEY w (w))")
        insert_rows(root, f"t{number}", 3000, lambda row_id: f"{row_id},'{os.urandom(700).hex()}',1")
    time.sleep(5)
    for number, free_bytes in enumerate([30 << 20, 3 << 20, 0]):
        fill_disks(mount_points, free_bytes)
        time.sleep(6)
        root.run_sql(f"DROP INDEX w ON t{number}", f"DROP TABLE t{number}")
    stop_event = threading.Event()
    if not is_control:
        start_thread(keep_disks_full, mount_points, stop_event)
    try:
        time.sleep(45)
        result = cluster.try_sql("DROP TABLE d.t4", 30)
    finally:
        stop_event.set()
    yield "the drop returns within 30 s", result, result.error_code is not None


run_reproduction(reproduce_bug, "--mount")
