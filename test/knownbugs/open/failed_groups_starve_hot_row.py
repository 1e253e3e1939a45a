#!/usr/bin/env python3
"""While the commits of a hot row take about as long as the senders' stall timeout, its writes outlast their client's 15 s.

Each sender that abandons the row's home fails the whole commit group. The row then shows no progress, so further senders abandon the home.
The stall timeout follows the round trip to meta, which is short here. The control does not delay the stores.
"""
# requires: slow root unshare ip nft

import random
import signal
import time
from collections.abc import Iterator

from harness import start_thread
from overload_support import DelayProxy, Traffic, get_percentile, get_port, list_configured_nodes
from reproduction import FaultCluster, run_reproduction

GATEWAY_COUNT, ROW_COUNT, STATEMENTS_PER_SECOND, CONNECTION_COUNT = 32, 3, 120, 3000
STORE_DELAY_MILLISECONDS, STORE_JITTER_MILLISECONDS = 70, 60
MEAN_RUNNING_SECONDS, MEAN_PAUSE_SECONDS, MAX_PAUSE_SECONDS = 6, 0.25, 1.2
PAUSING_SECONDS, TRAFFIC_SECONDS = 45, 50


def pause_node_randomly(cluster: FaultCluster, node_name: str) -> None:
    generator, end_time = random.Random(node_name), time.monotonic() + PAUSING_SECONDS
    while time.monotonic() + (running_seconds := generator.expovariate(1 / MEAN_RUNNING_SECONDS)) < end_time:
        time.sleep(running_seconds)
        cluster.send_signal(signal.SIGSTOP, node_name)
        time.sleep(min(generator.expovariate(1 / MEAN_PAUSE_SECONDS), MAX_PAUSE_SECONDS))
        cluster.send_signal(signal.SIGCONT, node_name)


def reproduce_bug(cluster: FaultCluster, is_control: bool) -> Iterator[tuple[str, str, bool]]:
    proxy = DelayProxy(cluster.temporary_directory)
    proxy.set_delay(1)
    connection = cluster.start_with_database("--gateways", str(GATEWAY_COUNT))
    proxy.bypass_addresses(cluster.sql_addresses)
    cluster.run_command("workload", "init", "--rows", str(ROW_COUNT))
    connection.run_sql("CREATE INDEX idx ON shop.orders (status)")
    traffic = Traffic(cluster, STATEMENTS_PER_SECOND, TRAFFIC_SECONDS, "--connections", str(CONNECTION_COUNT), "--updates-only", "--read-share", "0.3")
    traffic.wait_for_start()
    proxy.set_delay(1, 1)
    for store in [] if is_control else list_configured_nodes(cluster, "store"):
        for address in (value for name, value in store.items() if name.endswith("address") and value):
            proxy.set_delay(STORE_DELAY_MILLISECONDS, STORE_JITTER_MILLISECONDS, get_port(address))
    for thread in [start_thread(lambda name=node["name"]: pause_node_randomly(cluster, name)) for node in list_configured_nodes(cluster, "gateway")]:
        thread.result()
    samples = traffic.collect_samples()
    failed_count = sum(not sample.is_served for sample in samples)
    write_seconds = [sample.latency_seconds for sample in samples if sample.is_write]
    yield ("no failed statement",
           f"{failed_count} of {len(samples)} failed; write p50 {get_percentile(write_seconds, 0.5):.1f} s, p99 {get_percentile(write_seconds, 0.99):.1f} s",
           failed_count > 0)


run_reproduction(reproduce_bug, namespace_flag="--net")
