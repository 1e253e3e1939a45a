"""The space check triples the size of rows of 100 KB, and refuses a rewrite that fits. --control stores the same bytes in rows of 1 KB."""
# requires: root unshare
import os
import time

from reproduction import run_reproduction, set_free_bytes

TABLE_BYTES, STATEMENT_BYTES = 50_000_000, 1_000_000
RESERVE_MEBIBYTES, USABLE_MEBIBYTES = 256, 180


def reproduce_bug(cluster, is_control):
    mount_points = cluster.mount_store_disks(800)
    connection, row_bytes = cluster.start_with_database(), 1000 if is_control else 100_000
    connection.run_sql("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, body MEDIUMBLOB)")
    for _ in range(TABLE_BYTES // STATEMENT_BYTES):
        connection.run_sql("INSERT INTO t (body) VALUES " + ",".join(f"(X'{os.urandom(row_bytes).hex()}')" for _ in range(STATEMENT_BYTES // row_bytes)))
    time.sleep(3)  # The stores flush their memtables.
    for mount_point in mount_points:
        set_free_bytes(mount_point, RESERVE_MEBIBYTES + USABLE_MEBIBYTES << 20)
    time.sleep(3)  # The stores report their free space.
    result = connection.try_statement("ALTER TABLE t FORCE")
    yield f"a table of {TABLE_BYTES} bytes is rewritten with {USABLE_MEBIBYTES} MiB usable per store", result, result.error_code is not None


run_reproduction(reproduce_bug, namespace_flag="--mount")
