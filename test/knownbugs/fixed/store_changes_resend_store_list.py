#!/usr/bin/env python3
"""Each change of a store sends the whole store list to every node, so that the start of N stores costs meta N^3 bytes.

Starts STORE_COUNT stores at once, then kills a third of them and restarts those. --control starts three stores.
"""

import time

from claims_support import sum_series
from harness import require_condition
from reproduction import FaultCluster, run_reproduction

STORE_COUNT = 48
# One entry of the list has about 45 bytes.
MAX_BYTES_PER_PAIR = 250
# A response without any entry is smaller. The number of responses depends on the machine's speed.
BYTES_PER_RESPONSE = {"PollStores": 60, "Heartbeat": 100, "RegisterStore": 100}


def count_list_bytes(cluster: FaultCluster) -> int:
    return sum(max(sum_series(cluster, "meta", "message_bytes_total", '"sent"', f'"{method}"') -
                   response_bytes * sum_series(cluster, "meta", "messages_total", '"sent"', f'"{method}"'), 0) for method, response_bytes in BYTES_PER_RESPONSE.items())


def count_live_stores(cluster: FaultCluster) -> int:
    return sum(node["is_alive"] for node in cluster.get_nodes("store"))


def reproduce_bug(cluster: FaultCluster, is_control: bool):
    store_count = 3 if is_control else STORE_COUNT
    cluster.start_nodes("--stores", str(store_count), "--zones", "3", "--workers", "1", "--gateways", "1")
    killed_names = [node["name"] for node in cluster.get_nodes("store")[::3]]
    cluster.kill_nodes(*killed_names)
    require_condition(lambda: count_live_stores(cluster) <= store_count - len(killed_names), "the deaths of the stores")
    cluster.start_nodes()
    require_condition(lambda: count_live_stores(cluster) == store_count, "the return of the stores")
    time.sleep(1)
    pair_bytes = count_list_bytes(cluster) // STORE_COUNT**2
    yield f"1 to {MAX_BYTES_PER_PAIR} bytes per pair of stores", pair_bytes, not (pair_bytes or is_control) or pair_bytes > MAX_BYTES_PER_PAIR


run_reproduction(reproduce_bug)
