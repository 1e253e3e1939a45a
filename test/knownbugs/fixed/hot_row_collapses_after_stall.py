#!/usr/bin/env python3
"""After one stall, the writes of a hot row through many gateways never recover.

Each sender gives up on the row's home and queues at the row's leader. The home then waits for one commit per gateway, so the senders give up again.
The control has two gateways.
"""
# requires: slow root unshare ip nft

import signal
import time

from overload_support import DelayProxy, Traffic, get_percentile
from reproduction import run_reproduction

GATEWAY_COUNT, UPDATES_PER_SECOND, CONNECTION_COUNT = 20, 100, 600
# The round trip of the run on 300 stores under load.
ONE_WAY_DELAY_MILLISECONDS = 30
WARMUP_SECONDS, STALL_SECONDS, RECOVERY_SECONDS, MEASUREMENT_SECONDS = 12, 3, 20, 10
MAX_MEDIAN_SECONDS = 1.5


def reproduce_bug(cluster, is_control):
    proxy = DelayProxy(cluster.temporary_directory)
    proxy.set_delay(1)
    connection = cluster.start_with_database("--gateways", "2" if is_control else str(GATEWAY_COUNT))
    proxy.bypass_addresses(cluster.sql_addresses)
    cluster.run_command("workload", "init", "--rows", "1")
    connection.run_sql("CREATE INDEX idx ON shop.orders (status)")
    duration_seconds = WARMUP_SECONDS + STALL_SECONDS + RECOVERY_SECONDS + MEASUREMENT_SECONDS
    traffic = Traffic(cluster, UPDATES_PER_SECOND, duration_seconds, "--connections", str(CONNECTION_COUNT), "--updates-only", "--read-share", "0")
    traffic.wait_for_start()
    proxy.set_delay(ONE_WAY_DELAY_MILLISECONDS)
    time.sleep(WARMUP_SECONDS)
    store_names = ["store-1", "store-2", "store-3"]
    cluster.send_signal(signal.SIGSTOP, *store_names)
    time.sleep(STALL_SECONDS)
    cluster.send_signal(signal.SIGCONT, *store_names)
    recovery_time = time.time() + RECOVERY_SECONDS
    samples = traffic.collect_samples()
    late_samples = [sample for sample in samples if sample.scheduled_time >= recovery_time]
    median_seconds = get_percentile([sample.latency_seconds for sample in late_samples], 0.5)
    failed_count = sum(not sample.is_served for sample in samples)
    yield (f"no failed update, and a median latency below {MAX_MEDIAN_SECONDS} s from {RECOVERY_SECONDS} s after the stall",
           f"{failed_count} of {len(samples)} updates failed; the median of the last {len(late_samples)} is {median_seconds:.2f} s",
           failed_count > 0 or not 0 < median_seconds < MAX_MEDIAN_SECONDS)


run_reproduction(reproduce_bug, namespace_flag="--net")
