#!/usr/bin/env python3
"""After a stall of 2 s, a gateway rejects most writes for as long as one client keeps cancelling a statement.

The traffic is 1,750 statements/s with a write p50 of about 110 ms. One more client waits for a locked row, and
disconnects after 200 ms, as a driver does when a deadline expires. --control leaves the stall out.
"""
# requires: root unshare ip nft

import signal
import threading
import time

from harness import start_thread
from overload_support import DelayProxy, Traffic, get_percentile
from reproduction import run_reproduction

STATEMENTS_PER_SECOND, CONNECTION_COUNT = 1750, 1000
ONE_WAY_DELAY_MILLISECONDS = 14
CLIENT_TIMEOUT_SECONDS = 0.2
STALL_SECONDS, RECOVERY_SECONDS, MEASUREMENT_SECONDS = 2, 15, 8
STORE_NAMES = ["store-1", "store-2", "store-3"]
MIN_SERVED_SHARE = 0.95


def cancel_statements(cluster, is_finished):
    while not is_finished.is_set():
        cluster.try_sql("UPDATE d.locked SET n = n + 1 WHERE id = 1", CLIENT_TIMEOUT_SECONDS)
        time.sleep(0.05)


def stall_stores(cluster, seconds):
    cluster.send_signal(signal.SIGSTOP, *STORE_NAMES)
    time.sleep(seconds)
    cluster.send_signal(signal.SIGCONT, *STORE_NAMES)


def reproduce_bug(cluster, is_control):
    proxy = DelayProxy(cluster.temporary_directory)
    proxy.set_delay(1)
    connection = cluster.start_with_database()
    proxy.bypass_addresses(cluster.sql_addresses)
    cluster.run_command("workload", "init", "--rows", "1000000", "--ranges", "16")
    connection.run_sql("CREATE TABLE locked (id INT PRIMARY KEY, n INT)")
    connection.run_sql("INSERT INTO locked VALUES (1, 0)")
    traffic = Traffic(cluster, STATEMENTS_PER_SECOND, 12 + STALL_SECONDS + RECOVERY_SECONDS + MEASUREMENT_SECONDS, "--connections", str(CONNECTION_COUNT), "--uniform-share", "1")
    traffic.wait_for_start()
    proxy.set_delay(ONE_WAY_DELAY_MILLISECONDS)
    time.sleep(5)
    connection.run_sql("BEGIN")
    connection.run_sql("SELECT n FROM locked WHERE id = 1 FOR UPDATE")
    is_finished = threading.Event()
    start_thread(cancel_statements, cluster, is_finished)
    time.sleep(5)
    stall_time = time.time()
    if is_control:
        time.sleep(STALL_SECONDS)
    else:
        stall_stores(cluster, STALL_SECONDS)
    start_time = time.time() + RECOVERY_SECONDS
    writes = [sample for sample in traffic.collect_samples() if sample.is_write]
    is_finished.set()
    earlier = [write for write in writes if stall_time - 5 <= write.scheduled_time < stall_time - 1]
    later = [write for write in writes if write.scheduled_time >= start_time]
    earlier_share, later_share = (sum(write.is_served for write in selected) / len(selected) for selected in (earlier, later))
    yield (f"at least {MIN_SERVED_SHARE:.0%} of the writes are served from {RECOVERY_SECONDS} s after the stall on",
           f"{later_share:.0%}; before the stall {earlier_share:.0%}, at a p50 of {get_percentile([write.latency_seconds for write in earlier], 0.5):.2f} s",
           later_share < MIN_SERVED_SHARE)


run_reproduction(reproduce_bug, namespace_flag="--net")
