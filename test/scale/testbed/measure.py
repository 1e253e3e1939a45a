#!/usr/bin/env python3
"""Runs an index build or other bulk work on a testbed once for each CASE, and prints a row of a table for each.

A CASE is a comma-separated list of NAME=VALUE, or "default". The names are the fields of Case, and those of global settings.
Rates are in MB/s, and 0 is no cap. "Least" is the time that the busiest capped link or disk of a store needs for the bytes that it carried.
Example: measure.py bin/rangefill --front-cores 0-1 --worker-cores 2-3 --store-cores 4-7 rate=0 rate=2000 rate=2000,slow_link=12.5
"""

import argparse
import contextlib
import dataclasses
import functools
import pathlib
import signal
import subprocess
import sys
import tempfile
import time

from machines import FRONT_MACHINE, STORE_PORT, WORKER_MACHINE, Cores, Testbed, wait_for_seconds


def build_index(testbed: Testbed) -> None:
    testbed.run_rangefill("sql", "-e", "CREATE INDEX measured ON shop.orders (customer_id, created_at)")


def drop_index(testbed: Testbed) -> None:
    testbed.run_rangefill("sql", "-e", "DROP INDEX measured ON shop.orders")
    time.sleep(3)


def rewrite_table(testbed: Testbed) -> None:
    is_unsigned = "unsigned" in testbed.run_rangefill("sql", "-e", "SHOW COLUMNS FROM shop.orders LIKE 'status'")
    testbed.run_rangefill("sql", "-e", f"ALTER TABLE shop.orders MODIFY status INT {'' if is_unsigned else 'UNSIGNED'} NOT NULL")


def create_backup(testbed: Testbed) -> None:
    testbed.run_rangefill("backup", "create", "--to", f"file://{testbed.directory}/backup")


def drain_store(testbed: Testbed) -> None:
    """Moves all replicas off the last store, as a repair does. The testbed continues without it."""
    testbed.run_rangefill("cluster", "remove-node", f"store-{testbed.store_machines[-1]}")
    testbed.store_machines = testbed.store_machines[:-1]


WORK_FUNCTIONS = {"index": build_index, "rewrite": rewrite_table, "backup": create_backup, "drain": drain_store}


@functools.cache
def measure_capacity(testbed: Testbed) -> float:
    """Returns the statements per second that the cluster serves under overload, with the index."""
    build_index(testbed)
    sample_path = testbed.directory / "capacity-samples"
    with testbed.keep_running("workload", "run", "--rate", 60_000, "--connections", 256, "--sample-file", sample_path):
        time.sleep(3)
        start_time, end_time = wait_for_seconds(3)
    drop_index(testbed)
    samples = (line.split() for line in sample_path.read_text().splitlines())
    return sum(sample[3] == "true" and start_time <= int(sample[0]) / 1e3 + int(sample[1]) / 1e6 < end_time for sample in samples) / (end_time - start_time)


@dataclasses.dataclass
class Case:
    work: str = "index"  # A key of WORK_FUNCTIONS.
    rate: float = 2000  # Statements per second, of which five in seven are writes.
    capacity_share: float = 0  # Replaces rate by this share of what the cluster serves with the index.
    churn: float = 0  # Range changes per second.
    round_trip_ms: float = 2
    worker_link: float = 220
    link: float = 75  # Of each store.
    disk: float = 150
    disk_operations: float = 0
    slow_link: float = 0  # Of the first store.
    slow_disk: float = 0
    stall_share: float = 0  # Of the time, for which each store's link passes nothing, in stalls of about 20 ms.

    def get_caps(self, store_index: int) -> tuple[float, float]:
        return (self.slow_link or self.link, self.slow_disk or self.disk) if store_index == 0 else (self.link, self.disk)


def parse_case(text: str) -> tuple[Case, dict[str, str]]:
    values = dict(part.split("=") for part in text.split(",") if part != "default")
    fields = {field.name: field.type(values.pop(field.name)) for field in dataclasses.fields(Case) if field.name in values}
    return Case(**fields), values


def apply_case(testbed: Testbed, case: Case) -> None:
    testbed.set_link(FRONT_MACHINE, case.round_trip_ms)
    testbed.set_link(WORKER_MACHINE, case.round_trip_ms, case.worker_link)
    for index, machine in enumerate(testbed.store_machines):
        link, disk = case.get_caps(index)
        testbed.set_link(machine, case.round_trip_ms, link, case.stall_share)
        testbed.set_disk(machine, disk, int(case.disk_operations))


def format_latencies(sample_path: pathlib.Path, intervals: list[tuple[float, float]]) -> list[str]:
    """Returns the cells for reads, writes, the guard and failures. intervals are those before, during and after the build."""
    samples = [line.split() for line in sample_path.read_text().splitlines()]
    cells, is_guard_held = [], True
    for is_write in ("false", "true"):
        p99_values = []
        for start_time, end_time in intervals:
            latencies = sorted(int(sample[1]) / 1000 for sample in samples if sample[2] == is_write and start_time <= int(sample[0]) / 1000 < end_time)
            p99_values.append(latencies[len(latencies) * 99 // 100])
        _, during, after = p99_values
        is_guard_held &= during <= max(1.5 * after, after + 4)
        cells.append("; ".join(f"{value:.1f}" for value in p99_values))
    return [*cells, "Held" if is_guard_held else "**Missed**", str(sum(sample[3] != "true" for sample in samples))]


def list_maxima(sample_path: pathlib.Path, start_time: float, end_time: float) -> list[int]:
    maxima = [0] * (int(2 * (end_time - start_time)) + 1)
    for time_ms, latency_us, *_ in map(str.split, sample_path.read_text().splitlines()):
        if start_time <= int(time_ms) / 1000 < end_time:
            index = int(2 * (int(time_ms) / 1000 - start_time))
            maxima[index] = max(maxima[index], int(latency_us) // 1000)
    return maxima


def read_store_counters(testbed: Testbed) -> list[dict[str, float]]:
    return [testbed.read_metrics(machine, STORE_PORT) | testbed.read_transferred_bytes(machine) for machine in testbed.store_machines]


def measure_case(testbed: Testbed, text: str, is_verbose: bool) -> list[str]:
    case, settings = parse_case(text)
    for name, value in settings.items():
        testbed.run_rangefill("sql", "-e", f"SET GLOBAL {name} = {value}")
    apply_case(testbed, case)
    if case.capacity_share:
        case.rate = round(case.capacity_share * measure_capacity(testbed))
        text += f" (rate={case.rate})"
    sample_path = testbed.directory / f"samples-{time.time_ns()}"
    with contextlib.ExitStack() as clients:
        if case.rate:
            clients.enter_context(testbed.keep_running("workload", "run", "--rate", case.rate, "--sample-file", sample_path))
        if case.churn:
            clients.enter_context(testbed.keep_running("churn", "--rate", case.churn))
        time.sleep(3)
        before = wait_for_seconds(3 if case.rate else 0)
        start_counters, start_time = read_store_counters(testbed), time.time()
        WORK_FUNCTIONS[case.work](testbed)
        end_time, end_counters = time.time(), read_store_counters(testbed)
        time.sleep(1)
        after = wait_for_seconds(8 if case.rate else 0)
    least_seconds = 0.0
    for index, (start, end) in enumerate(zip(start_counters, end_counters, strict=False)):
        link, disk = case.get_caps(index)
        for name, cap in {"received": link, "sent": link, "read": disk, "written": disk}.items():
            least_seconds = max(least_seconds, (end[name] - start[name]) / cap / 1e6 if cap else 0)
        if is_verbose:
            changes = {name: end[name] - (0 if "_limit_" in name else start.get(name, 0)) for name in end if name.startswith("rangefill_bulk_") and "_wait_" not in name or "_" not in name}
            print(" ", *(f"{name.removeprefix('rangefill_bulk_').replace('resource=', '')}={value:.3g}" for name, value in changes.items() if value), file=sys.stderr)
    apply_case(testbed, Case(round_trip_ms=case.round_trip_ms, worker_link=0, link=0, disk=0))
    for name in settings:
        testbed.run_rangefill("sql", "-e", f"SET GLOBAL {name} = DEFAULT")
    if case.work == "index":
        testbed.run_rangefill("index", "verify", "shop.orders", "measured")
        drop_index(testbed)
    if is_verbose and case.rate:
        print("  slowest statement of each half second, ms:", *list_maxima(sample_path, start_time, end_time), file=sys.stderr)
    latencies = format_latencies(sample_path, [before, (start_time, end_time), after]) if case.rate else [""] * 4
    return [text, f"{end_time - start_time:.1f}", f"{least_seconds:.1f}", *latencies]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda path: str(pathlib.Path(path).resolve(strict=True)))
    parser.add_argument("cases", nargs="+", metavar="CASE")
    for role in ("front", "worker", "store"):
        parser.add_argument(f"--{role}-cores", required=True, help="a CPU list, as for taskset")
    parser.add_argument("--stores", type=int, default=6)
    parser.add_argument("--mtu", type=int, default=60_000, help="a smaller one costs the switch more CPU time")
    parser.add_argument("--rows", type=int, default=40_000_000)
    parser.add_argument("--ranges", type=int, default=1000)
    parser.add_argument("--verbose", action="store_true", help="print each store's waits, limits and bytes")
    arguments = parser.parse_intermixed_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    cores = Cores(arguments.front_cores, arguments.worker_cores, arguments.store_cores)
    with tempfile.TemporaryDirectory(prefix="rangefill-testbed-") as directory:
        switch = f"{directory}/packetswitch"
        subprocess.run(["go", "build", "-o", switch, "./packetswitch"], cwd=pathlib.Path(__file__).parent, check=True)
        with Testbed(arguments.binary, switch, pathlib.Path(directory, "cluster"), cores, arguments.stores, arguments.mtu) as testbed:
            testbed.run_rangefill("workload", "init", "--rows", arguments.rows, "--ranges", arguments.ranges, cores=cores.workers)
            print("| Case | Seconds | Least | Read p99: before; during; after | Write p99 | Guard | Failed |\n|---|---|---|---|---|---|---|", flush=True)
            for text in arguments.cases:
                print("|", " | ".join(measure_case(testbed, text, arguments.verbose)), "|", flush=True)


if __name__ == "__main__":
    main()
