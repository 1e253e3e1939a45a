#!/usr/bin/env python3
"""Measures the binlog on a new local cluster, and prints one line per result.

bulk:    times the recording and the serving of a backlog of transactions with 1,000 rows each.
small:   does the same for transactions of one row.
traffic: compares the application's latency with the binlog off and on, alternately, and samples the lag.
build:   does the same during traffic, 50 range changes per second and an index build.
idle:    compares the CPU time and the awake replicas of an idle cluster with many ranges.
largest: reports the worker's memory for one transaction of 850 MB. It needs 8 GB of disk space.
faults:  reports the greatest lag after a fault of each role.
"""

import argparse
import base64
import concurrent.futures
import json
import os
import pathlib
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from typing import Any


class Cluster:
    """A local cluster with one worker."""

    def __init__(self, binary: str, directory: str, store_count: int) -> None:
        self.binary, self.directory = binary, pathlib.Path(directory)
        self.run("cluster", "start", "--workers", "1", "--stores", str(store_count))
        self.status = self.run_for_json("cluster", "status")
        self.password = (self.directory / "cluster/certs/root.password").read_text().strip()

    def run(self, *arguments: str, script: str | None = None) -> str:
        command = [self.binary, *arguments, "--dir", str(self.directory / "cluster")]
        result = subprocess.run(command, input=script, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise RuntimeError(f"{command}: exit_status={result.returncode}: {result.stderr}")
        return result.stdout

    def run_for_json(self, *arguments: str) -> Any:
        return json.loads(self.run(*arguments, "--json"))

    def sum_metric(self, role: str, name: str) -> float:
        total, headers = 0.0, {"Authorization": "Basic " + base64.b64encode(f"root:{self.password}".encode()).decode()}
        for node in self.status["nodes"]:
            if node["role"] == role:
                with urllib.request.urlopen(urllib.request.Request(f"http://{node['http_address']}/metrics", headers=headers)) as response:
                    total += sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (.*)$", response.read().decode(), re.MULTILINE)))
        return total

    def get_cpu_seconds(self, role: str) -> float:
        return self.sum_metric(role, "process_cpu_seconds_total")

    def get_worker_peak_mebibytes(self) -> int:
        pid = next(node["pid"] for node in self.status["nodes"] if node["role"] == "worker")
        return int(re.findall(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{pid}/status").read_text())[0]) // 1024

    def wait_for_rows(self, row_count: int) -> None:
        while self.sum_metric("worker", "rangefill_binlog_rows_total") < row_count:
            time.sleep(0.02)

    def sample_lag(self, action: Callable[[], Any]) -> tuple[Any, str]:
        """Runs action, and returns its result and the percentiles of the lag."""
        lags = []
        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(action)
            while not future.done():
                lags.append(self.sum_metric("worker", "rangefill_binlog_lag_seconds"))
                time.sleep(0.05)
        lags.sort()
        return future.result(), f"lag_p50_seconds={lags[len(lags) // 2]:.2f} lag_p99_seconds={lags[len(lags) * 99 // 100]:.2f}"

    def time_serving(self, mysqlbinlog: str) -> float:
        host, port = self.status["sql_addresses"][0].split(":")
        command = [mysqlbinlog, "--no-defaults", "-h", host, "-P", port, "-u", "root", "--read-from-remote-server", "--raw", "--to-last-log", "binlog.000001"]
        start_time = time.monotonic()
        subprocess.run(command, cwd=self.directory, env={**os.environ, "MYSQL_PWD": self.password}, check=True)
        return time.monotonic() - start_time


def measure_backlog(cluster: Cluster, options: argparse.Namespace, write_rows: Callable[[], Any]) -> None:
    job_id = str(cluster.run_for_json("binlog", "enable")["job_id"])
    cluster.run("job", "pause", job_id)
    write_rows()
    start_cpu = {role: cluster.get_cpu_seconds(role) for role in ("worker", "store")}
    cluster.run("job", "resume", job_id)
    start_time = time.monotonic()
    while not 0 < cluster.sum_metric("worker", "rangefill_binlog_lag_seconds") < 1:
        time.sleep(0.05)
    seconds, row_count = time.monotonic() - start_time, cluster.sum_metric("worker", "rangefill_binlog_rows_total")
    costs = " ".join(f"{role}_cpu_microseconds={(cluster.get_cpu_seconds(role) - start) / row_count * 1e6:.1f}" for role, start in start_cpu.items())
    status = cluster.run_for_json("binlog", "status")
    print(f"row_count={row_count:.0f} recorded_per_second={row_count / seconds:.0f} {costs} stored_bytes_per_row={status['size_bytes'] / row_count:.0f}")
    start_seconds = cluster.get_cpu_seconds("gateway")
    seconds = cluster.time_serving(options.mysqlbinlog)
    print(f"served_per_second={row_count / seconds:.0f} gateway_cpu_microseconds={(cluster.get_cpu_seconds('gateway') - start_seconds) / row_count * 1e6:.1f}")


def measure_bulk(cluster: Cluster, options: argparse.Namespace) -> None:
    session_count, statement_rows = 16, 1000
    cluster.run("workload", "init", "--rows", str(statement_rows))
    cluster.run("sql", script="".join(f"CREATE TABLE shop.copy_{session} LIKE shop.orders;" for session in range(session_count)))

    def insert_rows(session: int) -> None:
        offsets = range(0, options.rows // session_count, statement_rows)
        statements = (f"INSERT INTO shop.copy_{session} SELECT id + {offset}, customer_id, created_at, amount_cents, status FROM shop.orders;" for offset in offsets)
        cluster.run("sql", script="\n".join(statements))

    with concurrent.futures.ThreadPoolExecutor(session_count) as executor:
        measure_backlog(cluster, options, lambda: list(executor.map(insert_rows, range(session_count))))


def measure_small(cluster: Cluster, options: argparse.Namespace) -> None:
    cluster.run("workload", "init", "--rows", str(options.rows))
    measure_backlog(cluster, options, lambda: cluster.run("workload", "run", "--rate", str(options.rate), "--read-share", "0", "--duration", options.duration))


def measure_faults(cluster: Cluster, options: argparse.Namespace) -> None:
    cluster.run("cluster", "add-node", "--role", "worker")
    cluster.run("workload", "init", "--rows", str(options.rows), "--ranges", str(options.ranges))
    cluster.run("binlog", "enable")
    targets: dict[str, Callable[[Any], bool]] = {
        "none": lambda _: False,
        "store": lambda node: node["name"] == "store-1",
        "owner": lambda node: node["is_owner"],
        "meta leader": lambda node: node["is_meta_leader"],
    }
    for fault in (signal.SIGKILL, signal.SIGSTOP):
        for description, is_target in targets.items():
            pids = [node["pid"] for node in cluster.run_for_json("cluster", "status")["nodes"] if is_target(node)]
            with concurrent.futures.ThreadPoolExecutor() as executor:
                traffic, lags = executor.submit(cluster.run, "workload", "run", "--rate", str(options.rate), "--duration", options.duration), []
                time.sleep(1)
                for pid in pids:
                    os.kill(pid, fault)
                while not traffic.done():
                    lags.append(cluster.run_for_json("binlog", "status")["lag_seconds"])
                    time.sleep(0.1)
            print(f"{fault.name} {description}: max_lag_seconds={max(lags):.1f} last_lag_seconds={lags[-1]:.1f}", flush=True)
            for pid in pids if fault == signal.SIGSTOP else []:
                os.kill(pid, signal.SIGCONT)
            cluster.run("cluster", "start")


def measure_traffic(cluster: Cluster, options: argparse.Namespace) -> None:
    cluster.run("workload", "init", "--rows", str(options.rows), "--ranges", str(options.ranges))

    def run_traffic() -> str:
        return cluster.run("workload", "run", "--rate", str(options.rate), "--duration", options.duration).splitlines()[-1]

    print(f"{'':7} {'':8} {'READS':>9} {'P50':>8} {'P99':>8} {'MAX':>8} {'WRITES':>9} {'P50':>8} {'P99':>8} {'MAX':>8}")
    run_traffic()
    for command in ("disable", "enable") * 3:
        cluster.run("binlog", command)
        start_cpu = {role: cluster.get_cpu_seconds(role) for role in ("worker", "store", "gateway")}
        latencies, lags = cluster.sample_lag(run_traffic)
        costs = " ".join(f"{role}_cpu_seconds={cluster.get_cpu_seconds(role) - start:.1f}" for role, start in start_cpu.items())
        print(f"{command:7} {latencies} {lags} {costs}", flush=True)


def measure_build(cluster: Cluster, options: argparse.Namespace) -> None:
    cluster.run("workload", "init", "--rows", str(options.rows), "--ranges", str(options.ranges))
    commands = [
        ("workload", "run", "--rate", str(options.rate), "--duration", options.duration),
        ("churn", "--rate", "50", "--duration", options.duration),
        ("sql", "-e", "CREATE INDEX idx_customer ON shop.orders (customer_id, created_at)"),
    ]
    for mode in ("disable", "enable") * 2:
        cluster.run("binlog", mode)
        with concurrent.futures.ThreadPoolExecutor(len(commands)) as executor:
            outputs, lags = cluster.sample_lag(lambda: list(executor.map(lambda command: cluster.run(*command), commands)))
        gap_count = cluster.sum_metric("worker", "rangefill_kvclient_version_gaps_total")
        print(f"{mode:7} {outputs[0].splitlines()[-1]} {lags} gap_count={gap_count:.0f}", flush=True)
        cluster.run("sql", "-e", "DROP INDEX idx_customer ON shop.orders")


def measure_idle(cluster: Cluster, options: argparse.Namespace) -> None:
    seconds = 10
    cluster.run("workload", "init", "--rows", str(options.rows), "--ranges", str(options.ranges))
    for command in ("disable", "enable") * 2:
        cluster.run("binlog", command)
        time.sleep(seconds)
        start_cpu = {role: cluster.get_cpu_seconds(role) for role in ("worker", "store")}
        _, lags = cluster.sample_lag(lambda: time.sleep(seconds))
        costs = " ".join(f"{role}_cores={(cluster.get_cpu_seconds(role) - start) / seconds:.3f}" for role, start in start_cpu.items())
        awake_count, gap_count = cluster.sum_metric("store", "rangefill_raft_awake_replicas"), cluster.sum_metric("worker", "rangefill_kvclient_version_gaps_total")
        print(f"{command:7} awake_replicas={awake_count:.0f} gap_count={gap_count:.0f} {lags} {costs}", flush=True)


def measure_largest(cluster: Cluster, options: argparse.Namespace) -> None:
    cluster.run("workload", "init", "--rows", str(options.rows), "--row-bytes", str(850_000_000 // options.rows))
    cluster.run("binlog", "enable")
    print(f"worker_peak_mebibytes_before={cluster.get_worker_peak_mebibytes()}")
    cluster.run("sql", "-e", "CREATE TABLE shop.copy LIKE shop.orders; INSERT INTO shop.copy SELECT * FROM shop.orders")
    start_time = time.monotonic()
    cluster.wait_for_rows(options.rows)
    print(f"recording_seconds={time.monotonic() - start_time:.1f} worker_peak_mebibytes={cluster.get_worker_peak_mebibytes()}")


def main() -> None:
    methods = {"bulk": measure_bulk, "small": measure_small, "traffic": measure_traffic, "build": measure_build, "idle": measure_idle, "largest": measure_largest, "faults": measure_faults}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("method", choices=methods)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--ranges", type=int, default=0)
    parser.add_argument("--stores", type=int, default=3)
    parser.add_argument("--rate", type=int, default=14_000)
    parser.add_argument("--duration", default="15s")
    parser.add_argument("--mysqlbinlog", default=str(pathlib.Path(".tools/mysql/bin/mysqlbinlog").resolve()))
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(options.binary, directory, options.stores)
        try:
            methods[options.method](cluster, options)
        finally:
            cluster.run("cluster", "stop")


if __name__ == "__main__":
    main()
