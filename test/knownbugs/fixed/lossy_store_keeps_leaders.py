"""One of three stores that loses 10% of its packets in both directions keeps its leaders and is not named. --control drops only the packets that it sends."""
# requires: slow root unshare ip nft
import random
import subprocess
import threading
import time

from failover_support import add_process_ports, create_filter
from harness import insert_rows, start_thread
from reproduction import run_reproduction

LOSS_PERCENT = 10
FAULT_SECONDS = 30
ROW_COUNT = 6000


def run_updates(cluster, stop_event, latencies):
    connection = cluster.open_connection()
    while not stop_event.wait(0.005):
        start_time = time.monotonic()
        connection.run_sql(f"UPDATE t SET v = v + 1 WHERE id = {random.randint(1, ROW_COUNT)}")
        latencies.append(time.monotonic() - start_time)


def reproduce_bug(cluster, is_control):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    root = cluster.start_with_database("--stores", "3")
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, v INT)")
    insert_rows(root, "t", ROW_COUNT, lambda row_id: f"{row_id}, 0")
    cluster.run_command("range", "split", "--table", "d.t", "--count", "12")
    stop_event, latencies = threading.Event(), []
    clients = [start_thread(run_updates, cluster, stop_event, latencies) for _ in range(8)]
    time.sleep(16)  # The scheduler balances the leaders after 10 s.
    leaders = [descriptor["leader"] for descriptor in cluster.list_ranges()]
    store_name = max(sorted(leaders), key=leaders.count)
    rules = "".join(f"tcp {field} @ports numgen random mod 100 < {LOSS_PERCENT} drop;" for field in (["sport"] if is_control else ["sport", "dport"]))
    create_filter(rules)
    is_named, deadline = False, time.monotonic() + FAULT_SECONDS
    while time.monotonic() < deadline:
        add_process_ports(cluster.get_pid(store_name))
        is_named = is_named or any(line.startswith(store_name) and "slow" in line for line in cluster.run_command("cluster", "status").splitlines())
        if time.monotonic() < deadline - 10:
            latencies.clear()
        time.sleep(1)
    leader_count = sum(descriptor["leader"] == store_name for descriptor in cluster.list_ranges())
    stop_event.set()
    for client in clients:
        client.result()
    yield (f"{store_name} is named as slow, and has handed over its {leaders.count(store_name)} leaders within {FAULT_SECONDS} s",
           f"is_named={is_named} leader_count={leader_count}; in the last 10 s, update_count={len(latencies)} max_seconds={max(latencies):.2f}", not is_named or leader_count > 0)


run_reproduction(reproduce_bug, "--net")
