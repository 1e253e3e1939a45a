#!/usr/bin/env python3
"""At a round trip of 84 ms, some writes outlast their client's 15 s during a build under churn, kills and a meta failover.

Each gateway has the load of the run on 300 stores. Delays put the write p50 near 40 ms for one build, and near 300 ms for the next.
The control has only the first. The cluster needs about 20 idle cores, which RANGEFILL_IDLE_HOST asserts.
"""
# requires: timing root unshare ip nft RANGEFILL_IDLE_HOST

import signal
import subprocess
import time

from harness import require_condition, start_thread
from overload_support import DelayProxy, Traffic, get_percentile
from reproduction import run_reproduction

STORE_COUNT, GATEWAY_COUNT, SHARD_COUNT, ROW_COUNT = 30, 2, 256, 500_000
STATEMENTS_PER_GATEWAY, CONNECTIONS_PER_GATEWAY = 1750, 1500
ONE_WAY_DELAYS_MILLISECONDS = (5, 42)
# The limit makes a build outlast its faults.
ROWS_PER_SECOND = 50_000
BUILD_TIMEOUT_SECONDS = 300
RECOVERY_SECONDS, MEASUREMENT_SECONDS, MAX_LATENCY_RATIO = 10, 5, 3


def build_under_faults(cluster):
    churn = subprocess.Popen([cluster.binary, "churn", "--dir", cluster.directory, "--rate", "5"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        build = start_thread(lambda: cluster.try_command("sql", "-e", "CREATE INDEX idx ON shop.orders (customer_id, created_at)", timeout_seconds=BUILD_TIMEOUT_SECONDS))
        victims = ["store-1"]
        victims += [node["name"] for role, flag in (("worker", "is_owner"), ("meta", "is_meta_leader")) for node in cluster.get_nodes(role) if node[flag]]
        for victim in victims:
            time.sleep(4)
            cluster.send_signal(signal.SIGKILL, victim)
        build.result().check_returncode()
    finally:
        churn.terminate()
        churn.wait()
    require_condition(lambda: cluster.try_restart_nodes(*victims), f"the restart of {victims}")


def measure_interval(action):
    start_time = time.time()
    action()
    return start_time, time.time()


def reproduce_bug(cluster, is_control):
    proxy = DelayProxy(cluster.temporary_directory)
    proxy.set_delay(1)
    cluster.start_nodes("--stores", str(STORE_COUNT), "--workers", "3", "--gateways", str(GATEWAY_COUNT))
    proxy.bypass_addresses(cluster.sql_addresses)
    cluster.run_command("workload", "init", "--rows", str(ROW_COUNT), "--key-shards", str(SHARD_COUNT))
    cluster.run_command("sql", "-e", f"SET GLOBAL index_build_max_rows_per_second = {ROWS_PER_SECOND}")
    traffic = Traffic(cluster, STATEMENTS_PER_GATEWAY * GATEWAY_COUNT, 3600, "--connections", str(CONNECTIONS_PER_GATEWAY * GATEWAY_COUNT))
    try:
        traffic.wait_for_start()
        intervals = {"before": measure_interval(lambda: time.sleep(MEASUREMENT_SECONDS))}
        for delay in ONE_WAY_DELAYS_MILLISECONDS[:1 if is_control else None]:
            proxy.set_delay(delay)
            intervals[f"delay of {delay} ms"] = measure_interval(lambda: build_under_faults(cluster))
            verification = cluster.try_command("index", "verify", "shop.orders", "idx")
            yield f"the index verifies at a delay of {delay} ms", verification.stdout + verification.stderr, verification.returncode != 0
            cluster.run_command("sql", "-e", "DROP INDEX idx ON shop.orders")
        proxy.set_delay(1)
        time.sleep(RECOVERY_SECONDS)
        intervals["after"] = measure_interval(lambda: time.sleep(MEASUREMENT_SECONDS))
    finally:
        traffic.process.terminate()
    samples = traffic.collect_samples()
    medians = {name: get_percentile([sample.latency_seconds for sample in samples if sample.is_write and start <= sample.scheduled_time < end], 0.5)
               for name, (start, end) in intervals.items()}
    failed_count = sum(not sample.is_served for sample in samples)
    yield "no statement fails", f"{failed_count} of {len(samples)} failed", failed_count > 0
    yield (f"the write p50 is within {MAX_LATENCY_RATIO} times its first value {RECOVERY_SECONDS} s after the delay",
           ", ".join(f"{name}: {seconds * 1000:.0f} ms" for name, seconds in medians.items()), not 0 < medians["after"] < MAX_LATENCY_RATIO * medians["before"])


run_reproduction(reproduce_bug, namespace_flag="--net", timeout_seconds=800)
