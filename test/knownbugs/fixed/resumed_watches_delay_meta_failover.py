#!/usr/bin/env python3
"""A meta failover takes seconds if the successor must resume the dead leader's watches across a long history of etcd.

Named locks replace a cluster of 400 nodes, whose lease renewals write about 270,000 revisions in 10 minutes and
which has about 900 watches (both projected from 80 to 90 nodes). --control writes no history.
"""
# requires: slow root unshare ip nft

import math
import re
import time

from harness import require_condition, start_thread
from overload_support import DelayProxy, list_configured_nodes, read_metrics
from reproduction import run_reproduction

REVISION_COUNT, WAITER_COUNT = 300_000, 1000
WRITER_COUNT, LOCKS_PER_STATEMENT, LOCKS_PER_HOLDER = 400, 25, 50
MAX_PREPARATION_STEP_COUNT = 10
ONE_WAY_DELAY_MILLISECONDS = 5
MEASUREMENT_SECONDS, MAX_STALL_SECONDS = 6, 2


def find_leader_index(metrics):
    return next((index for index, values in enumerate(metrics) if values["rangefill_meta_is_leader"]), None)


def get_member_id(values):
    return next(int(re.search('"(.*)"', name)[1], 16) for name in values if name.startswith("etcd_server_id"))


def prepare_leader(cluster):
    """Restarts meta nodes until the leader has most watches, and the next node in --join, which inherits them, would succeed it."""
    nodes = list_configured_nodes(cluster, "meta")
    for _ in range(MAX_PREPARATION_STEP_COUNT):
        require_condition(lambda: find_leader_index([read_metrics(cluster, node) for node in nodes]) is not None, "a meta leader")
        time.sleep(1)
        metrics = [read_metrics(cluster, node) for node in nodes]
        index = max(range(3), key=lambda index: metrics[index]["etcd_debugging_mvcc_watcher_total"])
        if index == find_leader_index(metrics) and get_member_id(metrics[(index + 1) % 3]) < get_member_id(metrics[(index + 2) % 3]):
            return nodes[index]["name"]
        cluster.kill_nodes(nodes[index]["name"])
        cluster.run_command("cluster", "restart-node", nodes[index]["name"])
    raise RuntimeError(f"expected a suitable meta leader within MAX_PREPARATION_STEP_COUNT={MAX_PREPARATION_STEP_COUNT}")


def start_waiters(cluster):
    """Returns the connections that hold the locks. Each waiter has its own lock."""
    holders = []
    for waiter_index in range(WAITER_COUNT):
        if waiter_index % LOCKS_PER_HOLDER == 0:
            holders.append(cluster.open_connection())
        statement = f"SELECT GET_LOCK('awaited {waiter_index}', 300)"
        holders[-1].run_sql(statement)
        start_thread(cluster.open_connection(timeout_seconds=300).try_statement, statement)
    return holders


def write_revisions(connection, writer_index):
    # A session that holds a lock keeps its lease.
    connection.run_sql(f"SELECT GET_LOCK('held {writer_index}', 1)")
    calls = ",".join(f"GET_LOCK('{writer_index} {index}', 1), RELEASE_LOCK('{writer_index} {index}')" for index in range(LOCKS_PER_STATEMENT))
    for _ in range(REVISION_COUNT // (2 * LOCKS_PER_STATEMENT * WRITER_COUNT)):
        connection.run_sql(f"SELECT {calls}")
    connection.close_socket()


def measure_max_latency(connection, statement_template):
    """A failed statement counts as infinitely slow."""
    latencies, deadline = [], time.monotonic() + MEASUREMENT_SECONDS
    while (start_time := time.monotonic()) < deadline:
        result = connection.try_statement(statement_template.format(len(latencies)))
        latencies.append(time.monotonic() - start_time if result.error_code is None else math.inf)
    return max(latencies)


def reproduce_bug(cluster, is_control):
    proxy = DelayProxy(cluster.temporary_directory)
    connection = cluster.start_with_database()
    proxy.bypass_addresses(cluster.sql_addresses)
    connection.run_sql("CREATE TABLE t (id INT PRIMARY KEY)")
    leader_name = prepare_leader(cluster)
    holders = start_waiters(cluster)
    if not is_control:
        for writer in [start_thread(write_revisions, cluster.open_connection(), index) for index in range(WRITER_COUNT)]:
            writer.result()
    proxy.set_delay(ONE_WAY_DELAY_MILLISECONDS)
    time.sleep(2)
    before = read_metrics(cluster, next(node for node in list_configured_nodes(cluster, "meta") if node["name"] == leader_name))
    if not before["rangefill_meta_is_leader"]:
        raise RuntimeError(f"expected {leader_name} to be still the meta leader")
    # An insert needs only a timestamp from meta, whereas a named lock needs a write of etcd.
    probes = [start_thread(measure_max_latency, cluster.open_connection(), template)
              for template in ("INSERT INTO t VALUES ({0})", "SELECT GET_LOCK('probe {0}', 30), RELEASE_LOCK('probe {0}')")]
    cluster.kill_nodes(leader_name)
    insert_seconds, lock_seconds = (probe.result() for probe in probes)
    for holder in holders:
        holder.close_socket()
    yield (f"no statement fails or takes over {MAX_STALL_SECONDS} s",
           f"the slowest insert took {insert_seconds:.1f} s and the slowest GET_LOCK {lock_seconds:.1f} s; the leader had "
           f"{before['etcd_debugging_mvcc_current_revision']:.0f} revisions and {before['etcd_debugging_mvcc_watcher_total']:.0f} watches",
           max(insert_seconds, lock_seconds) > MAX_STALL_SECONDS)


run_reproduction(reproduce_bug, namespace_flag="--net")
