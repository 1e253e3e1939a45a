"""Two of four stores have damaged Pebble blocks of a table that no client reads. The scheduler moves their shared ranges, and
each damaged leader exits while it sends a snapshot. Another, intact table then has no quorum.

With --control, only store-1 is damaged.
"""
# requires: slow root unshare

import os
import subprocess
import time

from harness import insert_rows, require_condition
from reproduction import run_reproduction

STORE_NAMES = ["store-1", "store-2"]


def reproduce_bug(cluster, is_control):
    os.environ.update(RANGEFILL_GC_RETENTION="30m", RANGEFILL_CACHE_BYTES="1MiB", RANGEFILL_RANGE_MERGE_DELAY="1h")
    # Placement excludes the stores of a nearly full host disk.
    (cluster.directory / "data").mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500m", "tmpfs", cluster.directory / "data"], check=True)
    root = cluster.start_with_database("--stores", "4")
    root.run_sql("CREATE TABLE cold (id INT PRIMARY KEY, token VARBINARY(100))", "CREATE TABLE hot (id INT PRIMARY KEY, v INT)")
    insert_rows(root, "cold", 60000, lambda row_id: f"{row_id}, x'{os.urandom(100).hex()}'")
    insert_rows(root, "hot", 4000, lambda row_id: f"{row_id}, 0")
    cluster.run_command("range", "split", "--table", "d.cold", "--count", "32")
    cluster.run_command("range", "split", "--table", "d.hot", "--count", "64")
    cluster.run_command("range", "check")
    for name in STORE_NAMES:
        cluster.run_command("cluster", "restart-node", name)  # Flushes the memtables.
    time.sleep(20)  # A store reads recent tables after its start, and regains leaders.
    for name in STORE_NAMES[:1] if is_control else STORE_NAMES:
        for path in list(cluster.get_data_directory(name).glob("store/pebble/*.sst")):
            with path.open("r+b") as table_file:
                for offset in range(300_000, path.stat().st_size - 300_000, 150_000):
                    table_file.seek(offset)
                    table_file.write(b"damage")
    require_condition(lambda: list(cluster.directory.glob("data/*/store/damaged")), "a damage marker")
    error_codes, deadline = [], time.monotonic() + 60
    while time.monotonic() < deadline:
        error_codes.append(cluster.try_sql("UPDATE d.hot SET v = v + 1 WHERE id % 50 = 0", 20).error_code)
        time.sleep(1)
    stopped = [name for name in STORE_NAMES if not cluster.get_pid(name)]
    failure_count = len(list(filter(None, error_codes)))
    yield "no failed write to the intact table", f"failure_count={failure_count} of {len(error_codes)}, stopped={stopped}", failure_count > 0


run_reproduction(reproduce_bug, "--mount")
