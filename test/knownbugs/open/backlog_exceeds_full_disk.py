"""A store with 28 MiB free has missed 60 MiB of writes. After another store's crash, their range is unavailable until space is freed.

--control frees the space.
"""
# requires: slow root unshare

import os
import shutil
import time

from reproduction import run_reproduction

FREE_BYTES = 28 << 20


def reproduce_bug(cluster, is_control):
    mount_point = cluster.mount_store_disks(900)[2]
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, payload MEDIUMBLOB)")
    time.sleep(8)  # The store deletes its obsolete logs.
    with open(mount_point / "other_file", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(mount_point).free - FREE_BYTES)
    time.sleep(2)
    for row_id in range(60):
        root.run_sql(f"INSERT INTO t VALUES ({row_id}, x'{os.urandom(1 << 20).hex()}')")
    time.sleep(8)
    cluster.kill_nodes(cluster.list_ranges()[0]["leader"])
    time.sleep(8)
    if is_control:
        os.remove(mount_point / "other_file")
    result = cluster.try_sql("SELECT id FROM d.t WHERE id = 1")
    yield "the read returns 1 with two live stores", result, result.error_code is not None


run_reproduction(reproduce_bug, "--mount")
