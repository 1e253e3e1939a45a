#!/usr/bin/env python3
"""A gateway runs only 32 writes at once if their median latency exceeds 250 ms, although an idle network causes that latency.

One gateway gets the load of the run on 300 stores: 1,750 statements/s on a table with an index.
The links between the nodes then get a delay, so that a write takes about 300 ms. The control's writes take about 150 ms.
"""
# requires: root unshare ip nft

import time

from overload_support import DelayProxy, Traffic, get_percentile, list_configured_nodes, read_metrics
from reproduction import run_reproduction

STATEMENTS_PER_SECOND, WRITES_PER_SECOND = 1750, 1250
# These suffice for a mean write latency of 800 ms.
CONNECTION_COUNT = 1000
ONE_WAY_DELAY_MILLISECONDS, CONTROL_ONE_WAY_DELAY_MILLISECONDS = 42, 20
# The gateway has ADAPTATION_SECONDS to adapt to the delay.
ADAPTATION_SECONDS, MEASUREMENT_SECONDS = 20, 8
MIN_THROUGHPUT_SHARE = 0.7


def reproduce_bug(cluster, is_control):
    proxy = DelayProxy(cluster.temporary_directory)
    proxy.set_delay(1)
    connection = cluster.start_with_database()
    proxy.bypass_addresses(cluster.sql_addresses)
    cluster.run_command("workload", "init", "--rows", "1000000", "--ranges", "16")
    connection.run_sql("CREATE INDEX idx ON shop.orders (customer_id, created_at)")
    # Uniform keys exclude the queues of hot rows as a cause.
    traffic = Traffic(cluster, STATEMENTS_PER_SECOND, ADAPTATION_SECONDS + MEASUREMENT_SECONDS + 3, "--connections", str(CONNECTION_COUNT), "--uniform-share", "1")
    traffic.wait_for_start()
    proxy.set_delay(CONTROL_ONE_WAY_DELAY_MILLISECONDS if is_control else ONE_WAY_DELAY_MILLISECONDS)
    time.sleep(ADAPTATION_SECONDS)
    start_time = time.time()
    time.sleep(MEASUREMENT_SECONDS)
    waiting_count = read_metrics(cluster, list_configured_nodes(cluster, "gateway")[0])["rangefill_gateway_waiting_statements"]
    proxy.set_delay(1)
    samples = traffic.collect_samples()
    writes = [sample for sample in samples if sample.is_write]
    write_rate = sum(write.is_served and 0 <= write.scheduled_time + write.latency_seconds - start_time < MEASUREMENT_SECONDS for write in writes) / MEASUREMENT_SECONDS
    read_median = get_percentile([sample.latency_seconds for sample in samples if not sample.is_write], 0.5)
    yield (f"at least {MIN_THROUGHPUT_SHARE:.0%} of the {WRITES_PER_SECOND} offered writes/s complete",
           f"{write_rate:.0f} writes/s; {waiting_count:.0f} statements wait for admission; {sum(not write.is_served for write in writes) / len(writes):.0%} of the writes failed; "
           f"write p50 {get_percentile([write.latency_seconds for write in writes], 0.5):.2f} s; read p50 {read_median:.2f} s",
           write_rate < MIN_THROUGHPUT_SHARE * WRITES_PER_SECOND)


run_reproduction(reproduce_bug, namespace_flag="--net")
