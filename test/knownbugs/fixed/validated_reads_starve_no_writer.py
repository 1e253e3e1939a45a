"""Workloads whose writes depend on rows that they do not lock must commit beside the writers of those rows. --control omits those writers.
"""
# requires: slow
import collections
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator

from harness import insert_rows, start_thread
from reproduction import FaultCluster, run_reproduction
from sql_client import Connection

DURATION_SECONDS, ROW_COUNT = 8, 2000
MAX_CONFLICT_SHARE = 0.6
Client = Callable[[Connection], object]
fresh_ids = itertools.count(ROW_COUNT + 1)


def make_client(*templates: str) -> Client:
    def run_statements(connection: Connection) -> object:
        values = {"fresh_id": next(fresh_ids), "row_id": random.randint(1, ROW_COUNT)}
        return connection.run_sql(*(template.format(**values) for template in templates))
    return run_statements


def take_jobs(connection: Connection) -> None:
    rows = connection.run_sql("BEGIN", "SELECT id FROM t WHERE state = 0 ORDER BY id LIMIT 10 FOR UPDATE SKIP LOCKED").rows
    connection.run_sql(*(f"UPDATE t SET state = 2 WHERE id = {row[0]}" for row in rows), "COMMIT")


PRODUCER = make_client("INSERT INTO t VALUES ({fresh_id}, 0, {fresh_id}, {fresh_id}, 0)")
CHECKING_PRODUCER = make_client("INSERT INTO t SELECT {fresh_id}, 0, {fresh_id}, 0, 0 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE owner = {fresh_id})")
INDEXED_UPDATE = make_client("UPDATE t SET amount = amount + 1 WHERE owner = {row_id}")
UNMATCHED_UPDATE = make_client("BEGIN", "UPDATE t SET amount = 0 WHERE owner = {row_id} AND amount < 0", "INSERT INTO copies VALUES ({fresh_id}, 0)", "COMMIT")
BULK_TRANSACTION = make_client("BEGIN", "UPDATE t SET amount = amount + 1", "COMMIT")
# The measured clients, and the others.
WORKLOADS: dict[str, tuple[list[Client], list[Client]]] = {
    "SKIP LOCKED queue": ([take_jobs] * 4, [PRODUCER]),
    "queue that is read to its end": ([make_client("BEGIN", "SELECT id FROM t WHERE state = 0 FOR UPDATE", "UPDATE t SET state = 2 WHERE state = 0", "COMMIT")] * 2, [PRODUCER]),
    "slow queue beside a producer that reads it": (
        [make_client("BEGIN", "SELECT id FROM t WHERE state = 0 FOR UPDATE", "SELECT SLEEP(0.1)", "UPDATE t SET state = 2 WHERE state = 0", "COMMIT")],
        [make_client("INSERT INTO t SELECT {fresh_id}, 0, 0, {fresh_id}, 0 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE state = 0 AND tag = {fresh_id})")]),
    "updates by an index": ([INDEXED_UPDATE] * 8, []),
    "updates without an index": ([make_client("BEGIN", "UPDATE t SET amount = amount + 1 WHERE tag = {row_id}", "COMMIT")] * 4, [PRODUCER]),
    "copies of a hot row": ([make_client("BEGIN", "INSERT INTO copies SELECT {fresh_id}, amount FROM t WHERE id = 1", "COMMIT")] * 4,
                            [make_client("UPDATE t SET amount = amount + 1 WHERE id = 1")] * 2),
    "bulk transaction": ([BULK_TRANSACTION], [CHECKING_PRODUCER, INDEXED_UPDATE]),
    "bulk transaction beside readers of its rows": ([BULK_TRANSACTION], [PRODUCER, UNMATCHED_UPDATE]),
    "bulk statement beside readers of its rows": ([make_client("UPDATE t SET amount = amount + 1")], [PRODUCER, UNMATCHED_UPDATE]),
}


def run_workload(cluster: FaultCluster, measured: list[Client], others: list[Client]) -> list[collections.Counter[str]]:
    deadline, stop_event = time.monotonic() + DURATION_SECONDS, threading.Event()

    def repeat_client(index: int, client: Client) -> collections.Counter[str]:
        connection, outcomes = cluster.open_connection(index % 2), collections.Counter[str]()
        while time.monotonic() < deadline if index < len(measured) else not stop_event.wait(0.005):
            try:
                client(connection)
                outcomes["commits"] += 1
            except RuntimeError as error:
                if not str(error).startswith("error 1213"):
                    raise
                outcomes["conflicts"] += 1
        return outcomes

    futures = [start_thread(repeat_client, index, client) for index, client in enumerate(measured + others)]
    try:
        totals = [sum((future.result() for future in futures[:len(measured)]), collections.Counter())]
    finally:
        stop_event.set()
    return [*totals, sum((future.result() for future in futures[len(measured):]), collections.Counter())]


def reproduce_bug(cluster: FaultCluster, is_control: bool) -> Iterator[tuple[str, str, bool]]:
    root = cluster.start_with_database("--gateways", "2")
    for name, (measured, others) in WORKLOADS.items():
        root.run_sql("DROP TABLE IF EXISTS t, copies", "CREATE TABLE copies (id INT PRIMARY KEY, amount INT)",
                     "CREATE TABLE t (id INT PRIMARY KEY, state INT, owner INT, tag INT, amount INT, KEY (state), KEY (owner))")
        insert_rows(root, "t", ROW_COUNT, lambda row_id: f"{row_id}, 1, {row_id}, {row_id}, 0")
        totals = run_workload(cluster, measured, [] if is_control else others)
        is_starved = not totals[0]["commits"] or any(total["conflicts"] > MAX_CONFLICT_SHARE * total.total() for total in totals)
        yield f"{name}: commits, and a share of conflicts up to {MAX_CONFLICT_SHARE}", f"{dict(totals[0])} beside {dict(totals[1])}", is_starved


run_reproduction(reproduce_bug)
