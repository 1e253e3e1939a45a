"""A store with 28 MiB free has fallen behind in a range of 40 MiB. After another store's crash, the range is unavailable.

--control uses a range of 4 MiB, whose snapshot fits.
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
    for row_id in range(4 if is_control else 40):
        root.run_sql(f"INSERT INTO t VALUES ({row_id}, x'{os.urandom(1 << 20).hex()}')")
    time.sleep(8)  # The store deletes its obsolete logs.
    with open(mount_point / "other_file", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(mount_point).free - FREE_BYTES)
    time.sleep(2)
    for index in range(200):
        root.run_sql(f"UPDATE t SET payload = REPEAT('{index:08}', 12500) WHERE id = 1")
    time.sleep(8)
    cluster.kill_nodes(cluster.list_ranges()[0]["leader"])
    result = cluster.try_sql("SELECT id FROM d.t WHERE id = 1")
    yield "the read returns 1 with two live stores", result, result.error_code is not None


run_reproduction(reproduce_bug, "--mount")
