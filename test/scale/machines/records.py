"""Reads the output directories of step.sh."""

import collections
import concurrent.futures
import dataclasses
import json
import lzma
import pathlib

# A histogram counts the occurrences of each value.
Histogram = collections.Counter[float]


@dataclasses.dataclass
class Interval:
    # number counts the intervals of a run from 1.
    number: int
    action: str
    start_seconds: float
    duration_seconds: float

    def get_label(self) -> str:
        return f"{self.number} {self.action}"

    def list_seconds(self) -> range:
        """Returns the Unix seconds whose greater part is in the interval."""
        return range(round(self.start_seconds), round(self.start_seconds + self.duration_seconds))


@dataclasses.dataclass
class Machine:
    name: str
    role: str
    core_count: int
    link_bytes_per_second: int
    # increases[second][counter] is the increase during that second, summed over the machine's nodes.
    increases: dict[int, collections.Counter[str]]
    # leader_seconds are those in which the machine has had the meta leader.
    leader_seconds: set[int]
    stacks: dict[int, dict[str, int]]

    def sum_increases(self, seconds: range) -> collections.Counter[str]:
        total: collections.Counter[str] = collections.Counter()
        for second in seconds:
            total.update(self.increases.get(second, {}))
        return total


@dataclasses.dataclass
class Run:
    intervals: list[Interval]
    machines: list[Machine]
    # latencies[second, "read" or "write"] and round_trips[second] are in milliseconds.
    latencies: dict[tuple[int, str], Histogram]
    round_trips: dict[int, Histogram]
    # A fault is its Unix second and its description.
    faults: list[tuple[float, str]]

    def list_machines(self, role: str) -> list[Machine]:
        return [machine for machine in self.machines if machine.role == role]


def read_machine(path: pathlib.Path) -> Machine:
    link_path = path.parent / "link-bytes-per-second"
    machine = Machine(path.parent.name, "", 0, int(link_path.read_text() or 0) if link_path.exists() else 0, {}, set(), {})
    values: dict[tuple[str, str], float] = {}
    for record in (json.loads(line) for line in lzma.open(path) if line.startswith(b"{")):
        second, machine.role, machine.core_count = record["second"] - 1, record["role"], record["core_count"]
        increases = machine.increases[second] = collections.Counter()
        for source, changes in {"machine": record["machine"], **record["metrics"]}.items():
            for name, value in changes.items():
                previous = values.get((source, name), value if source == "machine" else 0)
                # A restart resets a counter.
                increases[name] += value - previous if value >= previous else value
                values[source, name] = value
        if any(values.get((source, "meta_is_leader")) for source in record["metrics"]):
            machine.leader_seconds.add(second)
        if "stacks" in record:
            machine.stacks[second] = record["stacks"]
    return machine


def read_run(directories: list[pathlib.Path]) -> Run:
    def list_files(name: str) -> list[pathlib.Path]:
        return [directory / name for directory in directories if (directory / name).exists()]

    def list_lines(name: str) -> list[list[str]]:
        return [line.split() for path in list_files(name) for line in (lzma.open if name.endswith(".xz") else open)(path, "rt")]

    with concurrent.futures.ProcessPoolExecutor() as executor:
        run = Run([], list(executor.map(read_machine, list_files("timeline.jsonl.xz"))), collections.defaultdict(Histogram), collections.defaultdict(Histogram), [])
    run.intervals = [Interval(number, action, int(start) / 1000, (int(end) - int(start)) / 1000) for number, (action, start, end) in enumerate(list_lines("intervals"), 1)]
    run.faults = sorted((int(milliseconds) / 1000, " ".join(words)) for milliseconds, _, *words in list_lines("faults"))
    for second, statement_class, milliseconds, count in list_lines("latencies.txt.xz"):
        run.latencies[int(second), statement_class][float(milliseconds)] += int(count)
    for second, microseconds in list_lines("round-trips.xz"):
        run.round_trips[int(second)][round(int(microseconds) / 1000, 1)] += 1
    return run
