"""Another program keeps the disks of all stores at 0 free bytes. After the spare logs are used up, DROP TABLE does not return.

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

TABLE_COUNT = 16


def fill_disks(mount_points):
    for mount_point in mount_points:
        with contextlib.suppress(OSError), open(mount_point / "other_file", "ab", buffering=0) as file:
            file.write(bytes(shutil.disk_usage(mount_point).free))


def keep_disks_full(mount_points, stop_event):
    while not stop_event.wait(0.02):
        fill_disks(mount_points)


def reproduce_bug(cluster, is_control):
    mount_points = cluster.mount_store_disks(400)
    root = cluster.start_with_database()
    for number in range(TABLE_COUNT):
        root.run_sql(f"CREATE TABLE t{number} (id INT PRIMARY KEY, v TEXT)")
        insert_rows(root, f"t{number}", 1000, lambda row_id: f"{row_id},'{os.urandom(700).hex()}'")
    fill_disks(mount_points)
    stop_event = threading.Event()
    if not is_control:
        start_thread(keep_disks_full, mount_points, stop_event)
    try:
        for number in range(TABLE_COUNT):
            time.sleep(4)
            if (result := cluster.try_sql(f"DROP TABLE d.t{number}", 30)).error_code is not None:
                break
    finally:
        stop_event.set()
    yield f"each of {TABLE_COUNT} drops returns within 30 s", f"{result} for table {number}", result.error_code is not None


run_reproduction(reproduce_bug, "--mount")
