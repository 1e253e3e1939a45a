"""Inserts fill unequal disks, and store-1 is then down for 8 s. The smallest disk loses its last bytes, and DROP TABLE frees none.

--control has no outage.
"""
# requires: slow root unshare

import os
import random
import shutil
import subprocess
import time

from harness import wait_until
from reproduction import run_reproduction

TABLES = [f"large{index}" for index in range(24)]
DISK_MEBIBYTES = [450, 380, 300]


def reproduce_bug(cluster, is_control):
    os.environ["GOMAXPROCS"] = "3"
    mount_points = cluster.mount_store_disks(max(DISK_MEBIBYTES))
    for mount_point, mebibytes in zip(mount_points, DISK_MEBIBYTES, strict=True):
        subprocess.run(["mount", "-o", f"remount,size={mebibytes}m", mount_point], check=True)
    root = cluster.start_with_database()
    root.run_sql(*(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, payload BLOB)" for table in TABLES))
    insert_count = failure_count = 0
    while failure_count < 16:
        rows = ",".join(f"({random.getrandbits(60)}, x'{os.urandom(4000).hex()}')" for _ in range(262))
        result = root.try_statement(f"INSERT INTO {TABLES[insert_count % len(TABLES)]} VALUES {rows}")
        insert_count, failure_count = insert_count + 1, failure_count + 1 if result.error_code else 0
        time.sleep(0.5 * bool(result.error_code))
    if not is_control:
        cluster.kill_nodes("store-1")
        time.sleep(8)
        cluster.run_command("cluster", "restart-node", "store-1")
    for table in TABLES:
        root.try_statement(f"DROP TABLE {table}")

    def list_free_mebibytes():
        return [shutil.disk_usage(mount_point).free >> 20 for mount_point in mount_points]
    has_space = wait_until(lambda: min(list_free_mebibytes()) > 64)
    yield "more than 64 MiB free on every store", list_free_mebibytes(), not has_space


run_reproduction(reproduce_bug, "--mount")
