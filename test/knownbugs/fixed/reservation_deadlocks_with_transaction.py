"""A transaction holds the row lock of an earlier statement and waits for a reservation, whose owner waits for that lock until it expires.

Eight clients update 3 of 60 rows in ascending order in a transaction. Two update 20 of them in autocommit mode.
--control makes that 16 rows, for which a retry takes row locks."""
# requires: slow
import collections
import itertools
import random
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database("--gateways", "2")
    connection.run_sql("CREATE TABLE t (id INT PRIMARY KEY, amount INT)")
    insert_rows(connection, "t", 500, lambda row_id: f"{row_id},0")
    deadline, outcome_counts, commit_times = time.monotonic() + 15, collections.Counter(), []

    def run_writer(index):
        session, kind = cluster.open_connection(index % 2), "autocommit" if index < 2 else "transaction"
        while time.monotonic() < deadline:
            row_ids = sorted(random.sample(range(1, 61), 3 if index >= 2 else 16 if is_control else 20))
            prefix = "UPDATE t SET amount = amount + 1 WHERE id "
            for statement in [f"{prefix}IN {tuple(row_ids)}"] if index < 2 else ["BEGIN", *[f"{prefix}= {row_id}" for row_id in row_ids], "COMMIT"]:
                if error_code := session.try_statement(statement).error_code:
                    session.run_sql("ROLLBACK")
                    break
            else:
                commit_times.append(time.monotonic())
            outcome_counts[kind, error_code] += 1

    for writer in [start_thread(run_writer, index) for index in range(10)]:
        writer.result()
    stalls = [later - earlier for earlier, later in itertools.pairwise(sorted(commit_times)) if later - earlier > 0.18]
    actual = f"stall_seconds={sum(stalls):.1f} stall_count={len(stalls)} max={max(stalls, default=0):.2f} {dict(outcome_counts)}"
    yield "under 3 of 15 s in intervals of 180 ms without a commit", actual, sum(stalls) > 3


run_reproduction(reproduce_bug)
