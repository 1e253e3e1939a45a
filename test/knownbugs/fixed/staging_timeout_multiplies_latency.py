#!/usr/bin/env python3
"""Once the prewrites of a parallel commit take over 250 ms, every indexed write is staged, rolled back and committed again.

The links to the stores get a delay with which a plain insert takes about 290 ms, and 210 ms with --control.
Two phases would take twice as long as a plain insert.
"""
# requires: root unshare ip nft

import statistics
import time

from overload_support import DelayProxy, get_port, list_configured_nodes
from reproduction import run_reproduction

ONE_WAY_DELAY_MILLISECONDS, CONTROL_ONE_WAY_DELAY_MILLISECONDS = 70, 50
INSERT_COUNT = 15
MAX_LATENCY_RATIO = 2.5


def measure_median_insert_seconds(connection, table):
    latencies = []
    for row_id in range(1, INSERT_COUNT + 1):
        start_time = time.monotonic()
        connection.run_sql(f"INSERT INTO {table} VALUES ({row_id}, {row_id})")
        latencies.append(time.monotonic() - start_time)
    return statistics.median(latencies)


def reproduce_bug(cluster, is_control):
    proxy = DelayProxy(cluster.temporary_directory)
    proxy.set_delay(1)
    connection = cluster.start_with_database()
    connection.run_sql("CREATE TABLE plain (id INT PRIMARY KEY, n INT)")
    connection.run_sql("CREATE TABLE indexed (id INT PRIMARY KEY, n INT, KEY (n))")
    for table in ("plain", "indexed"):
        connection.run_sql(f"INSERT INTO {table} VALUES (0, 0)")
    for store in list_configured_nodes(cluster, "store"):
        proxy.set_delay(CONTROL_ONE_WAY_DELAY_MILLISECONDS if is_control else ONE_WAY_DELAY_MILLISECONDS, port=get_port(store["address"]))
    plain_seconds, indexed_seconds = (measure_median_insert_seconds(connection, table) for table in ("plain", "indexed"))
    yield (f"an indexed insert takes at most {MAX_LATENCY_RATIO} times as long as a plain one",
           f"medians of {indexed_seconds * 1e3:.0f} and {plain_seconds * 1e3:.0f} ms", indexed_seconds > MAX_LATENCY_RATIO * plain_seconds)


run_reproduction(reproduce_bug, namespace_flag="--net")
