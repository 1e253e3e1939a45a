#!/usr/bin/env python3
"""usage: control_traffic.py BINARY STORE_COUNT [WORKER_COUNT GATEWAY_COUNT]

Starts all nodes at once on this host, restarts a third of the stores, kills the meta leader, and restarts all nodes.
Prints the duration of each step, the stores that meta took for dead, and what the meta nodes sent by method.
An empty store takes 40 MB under $TMPDIR. The meta nodes get a higher priority, in place of machines of their own; that needs root.
"""

import collections
import contextlib
import os
import pathlib
import re
import sys
import tempfile
import time
from collections.abc import Callable

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "knownbugs"))
from claims_support import list_node_records, read_metrics
from harness import require_condition, start_thread
from reproduction import META_NAMES, FaultCluster

STEP_TIMEOUT_SECONDS, IDLE_SECONDS, MIN_PRINTED_BYTES, META_PRIORITY = 240, 10, 50_000, -15
store_count, worker_count, gateway_count = [*map(int, sys.argv[2:]), 1, 1][:3]
cluster = FaultCluster(os.path.abspath(sys.argv[1]), tempfile.mkdtemp(prefix="rangefill-control-traffic-"))


def read_counters() -> dict[int, collections.Counter]:
    """Returns the metrics of each running meta node by its pid."""
    records = list_node_records(cluster, "meta") if (cluster.directory / "cluster.json").exists() else []
    counters = {}
    for node in records:
        if pid := cluster.get_pid(node["name"]):
            counters[pid] = read_metrics(cluster, node, 30)
            counters[pid]["written_bytes"] = int(pathlib.Path(f"/proc/{pid}/io").read_text().split()[3])
            counters[pid]["cpu_ticks"] = sum(map(int, pathlib.Path(f"/proc/{pid}/stat").read_text().split()[13:15]))
    return counters


def count_deaths() -> int:
    return sum(path.read_text().count("store is dead") for path in cluster.directory.glob("logs/meta-*"))


def measure_step(name: str, run_step: Callable[[], None]) -> None:
    previous, previous_death_count, start_time = read_counters(), count_deaths(), time.monotonic()
    run_step()
    duration, total = time.monotonic() - start_time, collections.Counter()
    for pid, counters in read_counters().items():
        total.update(counters - previous.get(pid, collections.Counter()))
    print(f"{name}: {duration:.1f} s; {count_deaths() - previous_death_count} deaths; meta used {total['cpu_ticks'] / 100:.1f} CPU seconds, "
          f"and wrote {total['written_bytes'] / 1e6:.1f} MB to sockets and files", flush=True)
    for series, sent_bytes in total.most_common():
        if (match := re.fullmatch(r'rangefill_meta_message_bytes_total{direction="sent",method="(\w+)"}', series)) and sent_bytes >= MIN_PRINTED_BYTES:
            message_count, received_bytes = total[series.replace("message_bytes", "messages")], total[series.replace("sent", "received")]
            print(f"  {match[1]:16} {message_count:8.0f} messages, {sent_bytes / 1e6:6.2f} MB sent, {received_bytes / 1e6:6.2f} MB received", flush=True)


def raise_meta_priorities() -> None:
    while True:
        time.sleep(0.2)
        for pid in filter(None, map(cluster.get_pid, META_NAMES)):
            with contextlib.suppress(OSError):
                for thread_id in os.listdir(f"/proc/{pid}/task"):
                    os.setpriority(os.PRIO_PROCESS, int(thread_id), META_PRIORITY)
                # Each node has a session of its own, which the scheduler may treat as a group.
                pathlib.Path(f"/proc/{pid}/autogroup").write_text(str(META_PRIORITY))


def start_nodes() -> None:
    flags = ["--stores", store_count, "--workers", worker_count, "--gateways", gateway_count, "--zones", 3]
    process = cluster.try_command("cluster", "start", *map(str, flags), timeout_seconds=STEP_TIMEOUT_SECONDS)
    if process.returncode != 0:
        raise RuntimeError(f"exit status {process.returncode} for `cluster start`: {process.stderr[-500:]}")
    require_condition(lambda: sum(node["is_alive"] for node in cluster.get_nodes("store")) == store_count, "live stores", STEP_TIMEOUT_SECONDS)


def kill_and_wait(node_names: list[str]) -> None:
    cluster.kill_nodes(*node_names)
    time.sleep(IDLE_SECONDS)


start_thread(raise_meta_priorities)
try:
    measure_step("start", start_nodes)
    measure_step("settle", lambda: time.sleep(IDLE_SECONDS / 2))
    measure_step("idle", lambda: time.sleep(IDLE_SECONDS))
    measure_step("kill a third", lambda: kill_and_wait([node["name"] for node in list_node_records(cluster, "store")[::3]]))
    measure_step("restart that third", start_nodes)
    measure_step("settle", lambda: time.sleep(IDLE_SECONDS / 2))
    leader_names = [node["name"] for node in list_node_records(cluster, "meta") if read_metrics(cluster, node, 30)["rangefill_meta_is_leader"]]
    measure_step("kill the meta leader", lambda: kill_and_wait(leader_names))
    cluster.kill_nodes(*cluster.list_node_names())
    measure_step("restart all nodes", start_nodes)
finally:
    cluster.remove_cluster()
