#!/usr/bin/env python3
"""Prints where the time of each recorded build went, as Markdown.

Usage: report.py OUTPUT_DIRECTORY...; one directory of step.sh per machine. The machines' clocks must agree.
"""

import collections
import itertools
import pathlib
import re
import sys
from collections.abc import Iterable

from latencies import FAILED
from records import Histogram, Interval, Machine, Run, read_run

TICKS_PER_SECOND = 100
MEGABYTE = 1e6
STACK_ROW_COUNT = 8
ROLES = ("worker", "store", "gateway", "meta")
# The end of the name of the counter of each phase's output on the stores.
STORE_COUNTERS = {"scan": 'kind="run"}', "ingest": 'kind="segment"}'}
# A statement's stack belongs to the first wait whose pattern it matches.
STATEMENT_WAITS = {"Timestamp": r"[tT]imestampBatcher|timestamp\.", "Hot row": r"forwarding\.|[gG]roup|[qQ]ueue|Turn", "Stores": r"kvclient\.|txn\.|commit\.|locks\.", "Other": ""}


def print_table(header: str, rows: Iterable[Iterable[object]]) -> None:
    print(f"\n| {header} |\n|{'---|' * (header.count('|') + 1)}")
    for row in rows:
        print("| " + " | ".join(f"{cell:.3g}" if isinstance(cell, float) and cell < 100 else f"{cell:.0f}" if isinstance(cell, float) else str(cell) for cell in row) + " |")


def add_counters(counters: Iterable[dict]) -> collections.Counter:
    total: collections.Counter = collections.Counter()
    for counter in counters:
        total.update(counter)
    return total


def get_percentile(counts: Histogram, share: float) -> float:
    values, threshold = sorted(counts), share * counts.total()
    return next((value for value, total in zip(values, itertools.accumulate(counts[value] for value in values), strict=True) if total >= threshold), 0.0)


def get_mean(counts: Histogram) -> float:
    return sum(value * count for value, count in counts.items()) / max(counts.total(), 1)


def get_transferred_bytes(counters: collections.Counter[str], direction: str) -> float:
    """A tunnel's bytes appear on two interfaces, so this is the busier one's count."""
    return max((value for name, value in counters.items() if name.startswith(f"{direction}_bytes")), default=0)


def sum_latencies(run: Run, statement_class: str, seconds: range) -> tuple[Histogram, int]:
    """Returns the served statements' latencies, and the count of the others."""
    latencies = add_counters(run.latencies[second, statement_class] for second in seconds)
    return latencies, latencies.pop(FAILED, 0)


def print_latencies(run: Run) -> None:
    rows = []
    for interval in run.intervals:
        seconds = interval.list_seconds()
        (reads, failed_read_count), (writes, failed_write_count) = (sum_latencies(run, name, seconds) for name in ("read", "write"))
        percentiles = [get_percentile(counts, share) for counts in (reads, writes) for share in (0.5, 0.99, 1)]
        rows.append([interval.get_label(), interval.duration_seconds, (reads.total() + writes.total()) // max(len(seconds), 1), failed_read_count + failed_write_count, *percentiles])
    print_table("Interval | Seconds | Served/s | Failed | Read p50, ms | p99 | Max | Write p50, ms | p99 | Max", rows)


def sum_stacks(machines: list[Machine], seconds: range) -> dict[str, float]:
    """Returns the mean number of tasks with each stack, on all machines together."""
    means = []
    for machine in machines:
        samples = [machine.stacks[second] for second in seconds if second in machine.stacks]
        means.append({stack: count / len(samples) for stack, count in add_counters(samples).items()})
    return add_counters(means)


def print_statement_waits(run: Run) -> None:
    """By Little's law, a wait's mean duration is the mean number of waiters over the rate of statements."""
    rows = []
    for interval in run.intervals:
        if not (seconds := interval.list_seconds()):
            continue
        statement_count = sum(sum_latencies(run, name, seconds)[0].total() for name in ("read", "write"))
        waits = dict.fromkeys(STATEMENT_WAITS, 0.0)
        for stack, task_count in sum_stacks(run.list_machines("gateway"), seconds).items() if statement_count else ():
            waits[next(name for name, pattern in STATEMENT_WAITS.items() if re.search(pattern, stack))] += task_count * len(seconds) / statement_count * 1000
        round_trips = add_counters(run.round_trips[second] for second in seconds)
        leader = add_counters(machine.increases[second] for machine in run.list_machines("meta") for second in machine.leader_seconds.intersection(seconds))
        rows.append([interval.get_label(), *waits.values(), get_mean(round_trips), *(get_percentile(round_trips, share) for share in (0.5, 0.9, 0.99)),
                     get_transferred_bytes(leader, "sent") / MEGABYTE / len(seconds), leader["busy_ticks"] / TICKS_PER_SECOND / len(seconds),
                     leader["meta_timestamp_requests_total"] / len(seconds)])
    print_table(f"Interval | Mean wait, ms: {' | '.join(STATEMENT_WAITS)} | Round trip, ms: mean | p50 | p90 | p99 | Meta leader: MB/s sent | Busy cores | Timestamp requests/s", rows)


def print_usage(run: Run, seconds: range) -> None:
    rows = []
    for role in ROLES:
        machines = run.list_machines(role)
        total = add_counters(machine.sum_increases(seconds) for machine in machines)
        ticks, machine_seconds = total["busy_ticks"] + total["idle_ticks"] + total["stolen_ticks"], len(machines) * len(seconds)
        own_ticks = total[f"{role}_process_cpu_seconds_total"] * TICKS_PER_SECOND
        local_worker_ticks = total["worker_process_cpu_seconds_total"] * TICKS_PER_SECOND * (role != "worker")
        shares = [own_ticks, local_worker_ticks, total["busy_ticks"] - own_ticks - local_worker_ticks, total["stolen_ticks"], total["idle_ticks"]]
        byte_counts = [get_transferred_bytes(total, "sent"), get_transferred_bytes(total, "received"), total["disk_read_bytes"], total["disk_written_bytes"]]
        rows.append([role, len(machines), *(f"{share / max(ticks, 1):.0%}" for share in shares), *(count / MEGABYTE / machine_seconds for count in byte_counts),
                     f"{total['disk_busy_milliseconds'] / 1000 / machine_seconds:.0%}"])
    print_table("Role | Machines | CPU: nodes | Local worker | Network and other | Stolen | Idle | Sent, MB/s each | Received | Disk read | Written | Disk busy", rows)


def print_bulk_waits(run: Run, seconds: range) -> None:
    for role in ("worker", "store"):
        machines = run.list_machines(role)
        total = add_counters(machine.sum_increases(seconds) for machine in machines)
        waits = {name.split('"')[1]: round(value / len(machines) / len(seconds), 1) for name, value in sorted(total.items()) if name.startswith("bulk_wait_seconds") and value}
        print(f"\nMean units of bulk work that waited for a limit on a {role}'s machine: {waits}")


def print_limits(run: Run, build: Interval) -> None:
    """Prints the time that each resource needs for what has passed through it during the build, the traffic's part included."""
    rows = []
    for role in ("worker", "store"):
        machines = run.list_machines(role)
        total = add_counters(machine.sum_increases(build.list_seconds()) for machine in machines)
        link_capacity, core_count = sum(machine.link_bytes_per_second for machine in machines), sum(machine.core_count for machine in machines)
        received_bytes, core_seconds = get_transferred_bytes(total, "received"), total["busy_ticks"] / TICKS_PER_SECOND
        rows.append([f"Inbound links of {role}s", f"{received_bytes / 1e9:.0f} GB", f"{len(machines)} x {link_capacity / len(machines) / MEGABYTE:.0f} MB/s", received_bytes / link_capacity])
        rows.append([f"Cores of {role}s' machines", f"{core_seconds:.0f} core-seconds", core_count, core_seconds / core_count])
    print_table("Resource | Used | Capacity | Seconds", rows)


def print_stacks(machines: list[Machine], description: str, seconds: range) -> None:
    total = collections.Counter(sum_stacks(machines, seconds))
    if total:
        rows = [[f"{count / total.total():.0%}", f"`{stack}`"] for stack, count in total.most_common(STACK_ROW_COUNT)]
        print_table(f"Share | Where the {total.total() / len(machines):.1f} tasks of {description} were", rows)


def list_active_seconds(machine: Machine, counter_suffix: str, seconds: range) -> list[int]:
    return [second for second in seconds if any(increase and name.endswith(counter_suffix) for name, increase in machine.increases.get(second, {}).items())]


def print_phase(run: Run, phase: str, build: Interval) -> None:
    """A worker has finished a phase with its last checkpoint in it. Times are rounded up to a second."""
    counter, seconds = f'worker_checkpoint_rows_total{{phase="{phase}"}}', range(int(build.start_seconds), build.list_seconds().stop + 1)
    active_seconds = {machine.name: list_active_seconds(machine, counter, seconds) for machine in run.machines}
    workers = sorted((machine for machine in run.machines if active_seconds[machine.name]), key=lambda worker: active_seconds[worker.name][-1])
    if not workers:
        return

    def get_offset(second: float) -> float:
        return round(second + 1 - build.start_seconds, 1)

    ends = Histogram(active_seconds[worker.name][-1] for worker in workers)
    start, (half, most, last) = min(active_seconds[worker.name][0] for worker in workers), (int(get_percentile(ends, share)) for share in (0.5, 0.9, 1))
    print(f"\n### {phase}: first checkpoint at {get_offset(start)} s; workers finished at {get_offset(half)} (50%), {get_offset(most)} (90%) and {get_offset(last)} s (last)")
    bulk, whole = range(start, most + 1), range(start, last + 1)
    store_ends = Histogram(max(list_active_seconds(machine, STORE_COUNTERS[phase], seconds), default=seconds.start) for machine in run.list_machines("store"))
    print("\nThe stores' machines received their last file at", ", ".join(f"{get_offset(get_percentile(store_ends, share))} s ({share:.0%})" for share in (0.5, 0.9, 1)))
    print_usage(run, bulk)
    print_bulk_waits(run, bulk)
    for role in ("worker", "store"):
        group = [worker for worker in workers if worker.role == role]
        if not group:
            continue
        total = add_counters(worker.sum_increases(whole) for worker in group)
        stages = {name.split('"')[3]: round(value) for name, value in total.items() if name.startswith(f'worker_stage_seconds_total{{phase="{phase}"')}
        print(f"\nWorkers on {role}s' machines: {total[counter] / 1e9:.2f} billion rows at {total['worker_process_cpu_seconds_total'] * 1e9 / total[counter]:.0f} ns of CPU each; seconds {stages}")
        print_stacks(group, f"a worker on a {role}'s machine", bulk)
    print_stacks(workers, "a worker in the tail", range(most, last + 1))
    rows = []
    for worker in [workers[index] for index in sorted({0, len(workers) // 2, *range(len(workers))[-3:]})]:
        usage = worker.sum_increases(whole)
        rows.append([f"{worker.name} ({worker.role})", get_offset(active_seconds[worker.name][-1]), usage[counter] / 1e6,
                     usage["worker_process_cpu_seconds_total"] * 1e9 / usage[counter], usage["stolen_ticks"] / TICKS_PER_SECOND / len(whole)])
    print_table("First, median and last workers | Finished, s | Million rows | CPU ns per row | Stolen cores", rows)


def print_build(run: Run, build: Interval) -> None:
    print(f"\n## {build.get_label()}: {build.duration_seconds:.1f} s")
    faults = [f"{description} at {time - build.start_seconds:.0f} s" for time, description in run.faults if 0 <= time - build.start_seconds <= build.duration_seconds]
    print(f"\nFaults: {', '.join(faults) or 'none'}.")
    print("\nWrite p99 of each second, ms:", *(f"{get_percentile(sum_latencies(run, 'write', range(second, second + 1))[0], 0.99):.0f}" for second in build.list_seconds()))
    print_limits(run, build)
    print_stacks(run.list_machines("gateway"), "a gateway", build.list_seconds())
    for phase in STORE_COUNTERS:
        print_phase(run, phase, build)


def print_report(run: Run) -> None:
    print_latencies(run)
    print_statement_waits(run)
    for interval in run.intervals:
        if interval.action == "build":
            print_build(run, interval)
        elif interval.action == "baseline":
            print(f"\n## {interval.get_label()}")
            print_usage(run, interval.list_seconds())


if __name__ == "__main__":
    print_report(read_run([pathlib.Path(argument) for argument in sys.argv[1:]]))
