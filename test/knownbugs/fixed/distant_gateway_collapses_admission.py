"""With a constant round trip of 44 ms, a gateway keeps only 32 slots if nearly all statements take 20 round trips.

The cluster is nearly idle. --control sends statements of 8 lookups instead of 20.
"""
# requires: root unshare ip nft
import random
import time

from harness import insert_rows, start_thread
from overload_support import DelayProxy, list_configured_nodes, read_metrics
from reproduction import run_reproduction

ONE_WAY_DELAY_MILLISECONDS = 22
CONNECTION_COUNT, SHORT_STATEMENT_SHARE = 150, 0.05
ADAPTATION_SECONDS, MEASUREMENT_SECONDS = 12, 6
MIN_THROUGHPUT_SHARE = 0.7


def make_query(lookup_count):
    """Returns a query whose lookups depend on each other."""
    return "SELECT t0.id FROM t t0 " + "".join(f"STRAIGHT_JOIN t t{index} ON t{index}.id = t{index - 1}.next_id " for index in range(1, lookup_count)) + "WHERE t0.id = 1"


def measure_latency(connection, query):
    start_time = time.monotonic()
    connection.run_sql(query)
    return time.monotonic() - start_time


def count_statements(connection, queries, start_time):
    statement_count = 0
    while time.monotonic() < start_time + MEASUREMENT_SECONDS:
        result = connection.try_statement(queries[random.random() < SHORT_STATEMENT_SHARE])
        statement_count += result.error_code is None and 0 <= time.monotonic() - start_time < MEASUREMENT_SECONDS
    return statement_count


def reproduce_bug(cluster, is_control):
    proxy = DelayProxy(cluster.temporary_directory)
    proxy.set_delay(ONE_WAY_DELAY_MILLISECONDS)
    root = cluster.start_with_database()
    proxy.bypass_addresses(cluster.sql_addresses)
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, next_id INT)")
    insert_rows(root, "t", 20000, lambda row_id: f"{row_id}, {row_id + 500}")
    connections = [cluster.open_connection() for _ in range(CONNECTION_COUNT)]
    queries = [make_query(8 if is_control else 20), make_query(1)]
    long_seconds, short_seconds = (min(measure_latency(connections[0], query) for _ in range(3)) for query in queries)
    expected_rate = CONNECTION_COUNT / (SHORT_STATEMENT_SHARE * short_seconds + (1 - SHORT_STATEMENT_SHARE) * long_seconds)
    start_time = time.monotonic() + ADAPTATION_SECONDS
    clients = [start_thread(count_statements, connection, queries, start_time) for connection in connections]
    time.sleep(ADAPTATION_SECONDS + MEASUREMENT_SECONDS / 2)
    waiting_count = read_metrics(cluster, list_configured_nodes(cluster, "gateway")[0])["rangefill_gateway_waiting_statements"]
    rate = sum(client.result() for client in clients) / MEASUREMENT_SECONDS
    proxy.set_delay(1)
    yield (f"at least {MIN_THROUGHPUT_SHARE:.0%} of {expected_rate:.0f} statements/s, as the idle latencies of {long_seconds:.2f} s and {short_seconds:.2f} s allow",
           f"{rate:.0f} statements/s; {waiting_count:.0f} statements wait for admission", rate < MIN_THROUGHPUT_SHARE * expected_rate)


run_reproduction(reproduce_bug, namespace_flag="--net")
