#!/usr/bin/env python3
"""CREATE INDEX never ends while each fsync of one of three stores takes 2.3 s. Every range has a healthy quorum, and updates succeed.

The control delays each fsync by 200 s instead, which is a worse fault, and the build ends.
"""
# requires: root strace

import time

from claims_support import delay_syncs, format_job, wait_for_job
from harness import start_thread
from reproduction import run_reproduction

ROW_COUNT = 120_000
TIMEOUT_SECONDS = 45
UPDATE_STATEMENT = "UPDATE shop.orders SET status = status + 1 WHERE id % 5000 = 0"


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    cluster.run_command("workload", "init", "--rows", str(ROW_COUNT), "--ranges", "12")
    with delay_syncs(cluster, "store-2", 200_000 if is_control else 2300):
        # The leaders leave store-2 meanwhile.
        for _ in range(8):
            root.run_sql(UPDATE_STATEMENT)
            time.sleep(0.5)
        start_thread(cluster.try_sql, "CREATE INDEX by_customer ON shop.orders (customer_id)", 200)
        job = wait_for_job(cluster, 1, lambda job: time.sleep(0.5), TIMEOUT_SECONDS)
        result = cluster.try_sql(UPDATE_STATEMENT)
    yield f"the index is public within {TIMEOUT_SECONDS} s", f"{format_job(job)}; an UPDATE of every range: {result}", job["state"] != "public"


run_reproduction(reproduce_bug)
