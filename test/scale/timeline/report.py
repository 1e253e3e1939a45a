#!/usr/bin/env python3
"""Prints where the time of each recorded build went, as Markdown.

Usage: report.py OUTPUT_DIRECTORY...; one directory per machine, with the files timeline.jsonl.xz (record.py) and
latencies.txt.xz (latencies.py), or intervals (machines.sh). The machines' clocks must agree.
"""

import collections
import dataclasses
import itertools
import json
import lzma
import pathlib
import statistics
import sys
from collections.abc import Iterable

TICKS_PER_SECOND = 100
MEGABYTE = 1e6
FAILED = -1
STACK_ROW_COUNT = 8
# The end of the name of the counter of each phase's output on the stores.
STORE_COUNTERS = {"scan": 'kind="run"}', "ingest": 'kind="segment"}'}


@dataclasses.dataclass
class Machine:
    name: str
    role: str
    # increases[second][counter] is the increase since the previous record, summed over the machine's nodes.
    increases: dict[int, collections.Counter[str]]
    gauges: dict[int, collections.Counter[str]]
    stacks: dict[int, dict[str, int]]

    def sum_increases(self, seconds: range) -> collections.Counter[str]:
        total: collections.Counter[str] = collections.Counter()
        for second in seconds:
            total.update(self.increases.get(second, {}))
        return total


def read_machine(path: pathlib.Path) -> Machine:
    machine = Machine(path.parent.name, "", {}, {}, {})
    values: dict[tuple[str, str], float] = {}
    for record in map(json.loads, lzma.open(path)):
        second, machine.role = record["second"], record["role"]
        increases = machine.increases[second] = collections.Counter()
        for source, changes in {"machine": record["machine"], **record["metrics"]}.items():
            for name, value in changes.items():
                previous = values.get((source, name), value if source == "machine" else 0)
                # A restart resets a counter.
                increases[name] += value - previous if value >= previous else value
                values[source, name] = value
        machine.gauges[second] = collections.Counter({name: value for (_, name), value in values.items()})
        if "stacks" in record:
            machine.stacks[second] = record["stacks"]
    return machine


def print_table(header: str, rows: Iterable[Iterable[object]]) -> None:
    print(f"\n| {header} |\n|{'---|' * (header.count('|') + 1)}")
    for row in rows:
        print("| " + " | ".join(f"{cell:.3g}" if isinstance(cell, float) and cell < 1000 else f"{cell:.0f}" if isinstance(cell, float) else str(cell) for cell in row) + " |")


def get_percentile(counts: collections.Counter[float], share: float) -> float:
    values = sorted(counts)
    totals = itertools.accumulate(counts[value] for value in values)
    return next((value for value, total in zip(values, totals, strict=True) if total >= share * counts.total()), 0.0)


def print_latencies(intervals: dict[str, range], paths: list[pathlib.Path]) -> None:
    histograms: dict[tuple[str, str], collections.Counter[float]] = collections.defaultdict(collections.Counter)
    names_by_second = collections.defaultdict(list)
    for name, seconds in intervals.items():
        for second in seconds:
            names_by_second[second].append(name)
    for path in paths:
        for second, statement_class, milliseconds, count in map(str.split, lzma.open(path, "rt")):
            for name in names_by_second[int(second)]:
                histograms[name, statement_class][float(milliseconds)] += int(count)
    rows = []
    for name, seconds in intervals.items():
        reads, writes = histograms[name, "read"], histograms[name, "write"]
        failed_count = reads.pop(FAILED, 0) + writes.pop(FAILED, 0)
        percentiles = [get_percentile(counts, share) for counts in (reads, writes) for share in (0.5, 0.99, 1)]
        rows.append([name, len(seconds), (reads.total() + writes.total()) // len(seconds), failed_count, *percentiles])
    print_table("Interval | Seconds | Served/s | Failed | Read p50, ms | p99 | Max | Write p50, ms | p99 | Max", rows)


def print_usage(machines: list[Machine], seconds: range) -> None:
    rows = []
    for role in sorted({machine.role for machine in machines}):
        totals = [machine.sum_increases(seconds) for machine in machines if machine.role == role]
        total = sum(totals, collections.Counter())
        ticks, machine_seconds = total["busy_ticks"] + total["idle_ticks"] + total["stolen_ticks"], len(totals) * len(seconds)
        # A tunnel's bytes appear on two interfaces.
        transfers = [max((value for name, value in total.items() if name.startswith(prefix)), default=0) for prefix in ("sent_bytes", "received_bytes")]
        shares = [total["process_cpu_seconds_total"] * TICKS_PER_SECOND, total["busy_ticks"], total["stolen_ticks"], total["idle_ticks"]]
        rates = [count / MEGABYTE / machine_seconds for count in (*transfers, total["disk_read_bytes"], total["disk_written_bytes"])]
        rows.append([role, len(totals), *(f"{share / ticks:.0%}" for share in shares), *rates, f"{total['disk_busy_milliseconds'] / 1000 / machine_seconds:.0%}"])
    print_table("Role | Machines | CPU of nodes | CPU busy | Stolen | Idle | Sent, MB/s each | Received | Disk read | Written | Disk busy", rows)


def print_waits(machines: list[Machine], role: str, seconds: range) -> None:
    samples = [machine.stacks[second] for machine in machines if machine.role == role for second in seconds if second in machine.stacks]
    total = sum(map(collections.Counter, samples), collections.Counter())
    rows = [[f"{count / total.total():.0%}", f"`{stack}`"] for stack, count in total.most_common(STACK_ROW_COUNT)]
    print_table(f"Share | Where the {total.total() / max(len(samples), 1):.1f} tasks of a {role} were", rows)


def find_last_second(machine: Machine, counter_suffix: str, seconds: range) -> int:
    return max((second for second in seconds for name, increase in machine.increases.get(second, {}).items() if increase and name.endswith(counter_suffix)), default=seconds.start)


def print_phase(machines: list[Machine], phase: str, build: range) -> None:
    """A worker has finished a phase with its last checkpoint in it."""
    counter = f'worker_checkpoint_rows_total{{phase="{phase}"}}'
    workers = [machine for machine in machines if machine.sum_increases(build)[counter]]
    if not workers:
        return
    active_seconds = {worker.name: [second for second in build if worker.increases.get(second, {}).get(counter)] for worker in workers}
    workers.sort(key=lambda worker: active_seconds[worker.name][-1])
    ends = collections.Counter(seconds[-1] for seconds in active_seconds.values())
    start, (half, most, last) = min(seconds[0] for seconds in active_seconds.values()), (int(get_percentile(ends, share)) for share in (0.5, 0.9, 1))
    print(f"\n### {phase}: first checkpoint at {start - build.start} s; workers finished at {half - build.start} (50%), {most - build.start} (90%) and {last - build.start} s (last)")
    bulk, whole = range(start, most + 1), range(start, last + 1)
    meta_gauges = [machine.gauges[second] for machine in machines if machine.role == "meta" for second in bulk if second in machine.gauges]
    share = statistics.mean(gauges["meta_build_share"] for gauges in meta_gauges if gauges["meta_is_leader"])
    total = sum((worker.sum_increases(whole) for worker in workers), collections.Counter())
    stages = {name.split('"')[3]: round(value) for name, value in total.items() if name.startswith(f'worker_stage_seconds_total{{phase="{phase}"')}
    print(f"\nMean pacing share {share:.2f}; {total['process_cpu_seconds_total'] * 1e9 / total[counter]:.0f} ns of worker CPU per row; subtask seconds {stages}")
    store_ends = collections.Counter(find_last_second(machine, STORE_COUNTERS[phase], build) - build.start for machine in machines if machine.role == "store")
    print("\nStores' machines received their last file at", ", ".join(f"{get_percentile(store_ends, share)} s ({share:.0%})" for share in (0.5, 0.9, 1)))
    print_usage(machines, bulk)
    print_waits(machines, "worker", bulk)
    print_waits(machines, "worker", range(most, last + 1))
    rows = []
    for worker in (workers[0], workers[len(workers) // 2], *workers[-3:]):
        usage = worker.sum_increases(whole)
        rows.append([worker.name, active_seconds[worker.name][-1] - build.start, usage[counter] / 1e6, usage["process_cpu_seconds_total"] * 1e9 / usage[counter],
                     usage["stolen_ticks"] / TICKS_PER_SECOND / len(whole)])
    print_table("First, median and last workers | Finished, s | Million rows | CPU ns per row | Stolen cores", rows)


def print_report(directories: list[pathlib.Path]) -> None:
    def find_files(name: str) -> list[pathlib.Path]:
        return [directory / name for directory in directories if (directory / name).exists()]

    lines = [line.split() for path in find_files("intervals") for line in path.read_text().splitlines()]
    intervals = {f"{index} {name}": range(int(start) // 1000, int(end) // 1000 + 1) for index, (name, start, end) in enumerate(lines, 1)}
    machines = [read_machine(path) for path in find_files("timeline.jsonl.xz")]
    print_latencies(intervals, find_files("latencies.txt.xz"))
    for name, seconds in intervals.items():
        if name.endswith((" job", " before")):
            print(f"\n## {name}")
            print_usage(machines, seconds)
            print_waits(machines, "gateway", seconds)
            for phase in STORE_COUNTERS:
                print_phase(machines, phase, seconds)


if __name__ == "__main__":
    print_report([pathlib.Path(argument) for argument in sys.argv[1:]])
