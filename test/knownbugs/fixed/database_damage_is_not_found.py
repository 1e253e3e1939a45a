"""The scrub omits Pebble's tables, so a follower with a damaged one counts as a healthy replica.

With --control, `range check` reads the table.
"""
# requires: slow

import os
import time

from harness import insert_rows, wait_until
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    os.environ.update(RANGEFILL_GC_RETENTION="30m", RANGEFILL_CACHE_BYTES="1MiB")
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, token VARBINARY(100))")
    insert_rows(root, "t", 30000, lambda row_id: f"{row_id}, x'{os.urandom(100).hex()}'")
    cluster.run_command("range", "check")
    cluster.run_command("cluster", "restart-node", "store-3")  # Flushes the memtables.
    time.sleep(15)  # A store reads recent tables after its start.
    for path in list(cluster.get_data_directory("store-3").glob("store/pebble/*.sst")):
        with path.open("r+b") as table_file:
            for offset in range(300_000, path.stat().st_size - 300_000, 300_000):
                table_file.seek(offset)
                table_file.write(b"damage")
    if is_control:
        cluster.try_command("range", "check", timeout_seconds=20)
    is_found = wait_until(lambda: "checksum mismatch" in next(cluster.directory.glob("log*/store-3*")).read_text(), 60)
    yield "a report of the damage within 60 s", f"is_found={is_found}", not is_found


run_reproduction(reproduce_bug)
