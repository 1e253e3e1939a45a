#!/usr/bin/env python3
"""When a store returns with truncated runs, the owner deletes the intact copies that it has restored. The death of one more store then repeats rows.

The audit reads only the first byte of a run. In the control, the files of store-1 stay intact.
"""

import collections
import os
import time

from claims_support import format_job, set_node_settings, wait_for_job
from harness import require_condition, start_thread
from reproduction import run_reproduction


def list_run_files(cluster, store_number):
    return list(cluster.get_data_directory(f"store-{store_number}").glob("store/files/1.run-*"))


def count_copies(cluster, store_numbers):
    return collections.Counter(path.name for number in store_numbers for path in list_run_files(cluster, number))


def reproduce_bug(cluster, is_control):
    set_node_settings(checkpoint_rows=25_000)
    root = cluster.start_with_database("--stores", "4")
    cluster.run_command("workload", "init", "--rows", "2000000")
    root.run_sql("SET GLOBAL index_build_max_rows_per_second = 1000000")
    start_thread(cluster.try_sql, "CREATE INDEX by_customer ON shop.orders (customer_id, created_at)", 200)
    wait_for_job(cluster, 1, lambda job: job["phase"] == "ingest")
    cluster.run_command("job", "pause", "1")
    cluster.cut_power("store-1")
    run_names = set(count_copies(cluster, [1]))
    for path in [] if is_control else list_run_files(cluster, 1):
        os.truncate(path, path.stat().st_size // 2)
    require_condition(lambda: all(count_copies(cluster, [2, 3, 4])[name] >= 2 for name in run_names), "two copies of each run", 40)
    time.sleep(1)
    cluster.run_command("cluster", "restart-node", "store-1")
    time.sleep(3)
    single_copy_count = sum(count_copies(cluster, [2, 3, 4])[name] < 2 for name in run_names)
    cluster.kill_nodes("store-2")
    cluster.run_command("job", "resume", "1")
    job = wait_for_job(cluster, 1, lambda job: False)
    yield "rows_rescanned=0", f"{single_copy_count} of {len(run_names)} restored runs had one copy outside store-1; {format_job(job)}", job["rows_rescanned"] > 0


run_reproduction(reproduce_bug)
