"""Each statement that waits for an unavailable range delays the admission of the gateway's other statements by 50 ms.

With --control, the range is available.
"""
# requires: slow

import time

from reproduction import run_reproduction

WAITER_COUNT = 900
MAX_DURATION_SECONDS = 10


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database("--stores", "5")
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE healthy (id INT PRIMARY KEY)")
    cluster.separate_ranges("d.healthy")
    waiters = [cluster.open_connection() for _ in range(WAITER_COUNT)]
    if not is_control:
        cluster.kill_nodes("store-1", "store-2")
    for row_id, waiter in enumerate(waiters):
        waiter.write_packet(b"\x03" + f"INSERT INTO t VALUES ({row_id})".encode())
    time.sleep(1)
    start_time = time.monotonic()
    result = root.try_statement("INSERT INTO healthy VALUES (1)")
    duration = time.monotonic() - start_time
    yield f"OK within {MAX_DURATION_SECONDS} s", f"{result} after {duration:.1f} s", result.error_code is not None or duration > MAX_DURATION_SECONDS


run_reproduction(reproduce_bug)
