#!/usr/bin/env python3
"""Prints one JSON line per second with this machine's counters, its nodes' metrics and where their goroutines wait.

Usage: record.py MACHINE_ROLE ROLE:HTTP_PORT... > timeline.jsonl. RANGEFILL_CERTS_DIR names the credentials.
A line omits the metrics that have not changed. report.py reads the files of all machines.
"""

import collections
import json
import os
import pathlib
import re
import sys
import time

from pages import connect_node, fetch_page

METRIC_PATTERN = re.compile(
    r"^(?:rangefill_)?((?:process_cpu|process_resident|worker_|owner_is|store_b|bulk_|meta_is|meta_timestamp_req|meta_scheduler_op"
    r"|gateway_(?:wait|shed|retries|forwards)|kvclient|txn_|rpc_susp|raft_(?:event_loop|sync|elections|awake|peer))\w*(?<!_bucket)(?:\{.*\})?) (\S+)$",
    re.MULTILINE,
)
# A goroutine is counted if its stack has one of these functions: it runs a subtask or a statement.
WORK_PATTERN = re.compile(r"worker\.\(\*Execution\)\.run\b|sqlexec\.\(\*Session\)")
STACK_INTERVAL_SECONDS = 2
STACK_DEPTH = 3
SECTOR_BYTES = 512


def read_machine_counters() -> dict[str, int]:
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, pathlib.Path("/proc/stat").read_text().split()[1:9])
    counters = collections.Counter(busy_ticks=user + nice + system + irq + softirq, idle_ticks=idle + iowait, stolen_ticks=steal)
    for fields in map(str.split, pathlib.Path("/proc/diskstats").read_text().splitlines()):
        if re.fullmatch(r"[sv]d[a-z]|nvme\d+n\d+", fields[2]):
            counters.update(disk_read_bytes=int(fields[5]) * SECTOR_BYTES, disk_written_bytes=int(fields[9]) * SECTOR_BYTES, disk_busy_milliseconds=int(fields[12]))
    for line in pathlib.Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, fields = line.split(":")
        if name.strip() != "lo":
            counters.update({f"received_bytes {name.strip()}": int(fields.split()[0]), f"sent_bytes {name.strip()}": int(fields.split()[8])})
    return counters


def count_stacks(profile: str) -> collections.Counter[str]:
    """Counts the working goroutines of a goroutine profile by their innermost functions outside internal/platform."""
    counts: collections.Counter[str] = collections.Counter()
    for stack in filter(WORK_PATTERN.search, profile.split("\n\n")):
        functions = re.findall(r"\trangefill/internal/(?!platform/)\w+/(?:\w+/)*(\w+\.[^\s+]+)", stack)
        counts[" < ".join(functions[:STACK_DEPTH])] += int(re.search(r"^(\d+) @", stack, re.MULTILINE)[1])
    return counts


def read_metrics(page: str, node_role: str) -> dict[str, float]:
    """Names the process's own metrics after its role, since a machine's nodes are added up."""
    return {name.replace("process_", f"{node_role}_process_"): round(float(value), 2) for name, value in METRIC_PATTERN.findall(page)}


def record_timeline(machine_role: str, nodes: list[str]) -> None:
    connections = {node: connect_node(int(node.split(":")[1]), timeout_seconds=1) for node in nodes}
    previous_metrics: dict[str, dict[str, float]] = {node: {} for node in nodes}
    while True:
        time.sleep(1 - time.time() % 1)
        record = {"second": int(time.time()), "role": machine_role, "core_count": os.cpu_count(), "machine": read_machine_counters(), "metrics": {}}
        for node, connection in connections.items():
            node_role = node.split(":")[0]
            metrics = read_metrics(fetch_page(connection, "/metrics").decode(), node_role)
            record["metrics"][node] = dict(metrics.items() - previous_metrics[node].items())
            previous_metrics[node].update(metrics)
            if metrics and node_role in ("worker", "gateway") and record["second"] % STACK_INTERVAL_SECONDS == 0:
                record.setdefault("stacks", collections.Counter()).update(count_stacks(fetch_page(connection, "/debug/pprof/goroutine?debug=1").decode()))
        print(json.dumps(record, sort_keys=True), flush=True)


if __name__ == "__main__":
    record_timeline(sys.argv[1], sys.argv[2:])
