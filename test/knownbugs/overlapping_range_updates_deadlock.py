"""The retries of overlapping autocommit range updates deadlock until their row locks expire.

With --control, all update the same range.
"""

import random
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction

CLIENT_COUNT = 16
RANGE_LENGTH = 300
LOAD_SECONDS = 20
MAX_LATENCY_SECONDS = 10


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, v INT)")
    insert_rows(root, "t", 2 * RANGE_LENGTH, lambda row_id: f"{row_id}, 0")
    deadline = time.monotonic() + LOAD_SECONDS

    def measure_max_latency(seed):
        connection, generator, max_latency = cluster.open_connection(), random.Random(seed), 0
        while (send_time := time.monotonic()) < deadline:
            first_id = 1 if is_control else generator.randint(1, RANGE_LENGTH)
            connection.run_sql(f"UPDATE t SET v = v + 1 WHERE id BETWEEN {first_id} AND {first_id + RANGE_LENGTH - 1}")
            max_latency = max(max_latency, time.monotonic() - send_time)
        return max_latency
    latency = max(client.result() for client in [start_thread(measure_max_latency, seed) for seed in range(CLIENT_COUNT)])
    yield f"at most {MAX_LATENCY_SECONDS} s per statement", f"{latency:.1f} s", latency > MAX_LATENCY_SECONDS


run_reproduction(reproduce_bug)
