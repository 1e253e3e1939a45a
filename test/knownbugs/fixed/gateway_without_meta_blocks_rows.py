"""A gateway that is cut from meta keeps taking row locks, each of which blocks the writers on healthy gateways for seconds.

The measurement starts once the locks from before the cut have ended. --control leaves the gateway connected.
"""
# requires: slow root nft

import subprocess
import threading
import time

from failover_support import add_process_ports, create_filter, run_nft
from harness import start_thread
from overload_support import list_configured_nodes
from reproduction import run_reproduction

# The variable keeps the statement on its gateway.
INCREMENT = "UPDATE counters SET total = total + COALESCE(@step, 1) WHERE id = 1"
SETTLING_SECONDS, MEASURED_SECONDS, MAX_LATENCY_SECONDS = 6, 4, 2


def repeat_increment(connection, stop_event):
    while not stop_event.wait(0.005):
        connection.try_statement(INCREMENT)


def reproduce_bug(cluster, is_control):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    root = cluster.start_with_database("--gateways", "2")
    root.run_sql("CREATE TABLE counters (id INT PRIMARY KEY, total INT)", "INSERT INTO counters VALUES (1, 0)")
    stop_event = threading.Event()
    threads = [start_thread(repeat_increment, cluster.open_connection(gateway_index=1), stop_event) for _ in range(6)]
    time.sleep(1)
    meta_ports = ", ".join(value.rsplit(":", 1)[1] for node in list_configured_nodes(cluster, "meta") for name, value in node.items() if name.endswith("address"))
    # The other nodes keep their connections.
    create_filter("" if is_control else f"tcp sport @ports tcp dport {{ {meta_ports} }} drop; tcp dport {{ {meta_ports} }} tcp flags == syn drop;")
    add_process_ports(cluster.get_pid("gateway-2"))
    measured_time, max_seconds = time.monotonic() + SETTLING_SECONDS, 0
    while (start_time := time.monotonic()) < measured_time + MEASURED_SECONDS:
        results = [root.try_statement(statement) for statement in ("BEGIN", INCREMENT, "COMMIT")]
        max_seconds = max(max_seconds, time.monotonic() - max(start_time, measured_time))
    stop_event.set()
    run_nft("delete table inet fault")
    for thread in threads:
        thread.result()
    yield f"transactions of at most {MAX_LATENCY_SECONDS} s", f"{max_seconds:.1f} s, and last {results[-1]}", max_seconds > MAX_LATENCY_SECONDS


run_reproduction(reproduce_bug, namespace_flag="--net")
