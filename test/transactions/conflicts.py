"""Prints the share of transactions that get error 1213 in contended workloads, for each binary in turn.

It needs sysbench and go-tpc on the PATH, and test/knownbugs in PYTHONPATH.
"""
import argparse
import os
import random
import re
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator

from harness import insert_rows, start_thread
from reproduction import FaultCluster
from sql_client import Connection

CLIENT_COUNT, DURATION_SECONDS, POST_COUNT = 8, 5, 20
# A workload is one transaction, without BEGIN and COMMIT.
Workload = Callable[[Connection], None]


class ConflictError(Exception):
    pass


def run_statement(connection: Connection, text: str) -> list:
    result = connection.try_statement(text)
    if result.error_code == 1213:
        raise ConflictError
    if result.error_code is not None:
        raise RuntimeError(f"{result} for {text}")
    return result.rows


def claim_job(connection: Connection) -> None:
    run_statement(connection, "SELECT COUNT(*) FROM jobs WHERE state = 0")
    for (job_id,) in run_statement(connection, "SELECT id FROM jobs WHERE state = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"):
        run_statement(connection, f"DELETE FROM jobs WHERE id = {job_id}")


def add_job(connection: Connection) -> None:
    run_statement(connection, "INSERT INTO jobs (state) VALUES (0)")


def make_post_workload(assignment: str) -> Workload:
    """Reads one of the hot rows, and writes another."""
    def change_post(connection: Connection) -> None:
        read_id, written_id = random.sample(range(1, POST_COUNT + 1), 2)
        run_statement(connection, f"SELECT * FROM posts WHERE id = {read_id}")
        run_statement(connection, f"UPDATE posts SET {assignment} WHERE id = {written_id}")
    return change_post


def repeat_workload(connection: Connection, workload: Workload) -> tuple[int, int]:
    commit_count, conflict_count, deadline = 0, 0, time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        try:
            run_statement(connection, "BEGIN")
            workload(connection)
            run_statement(connection, "COMMIT")
            commit_count += 1
        except ConflictError:
            conflict_count += 1
    return commit_count, conflict_count


def run_clients(cluster: FaultCluster, workload: Workload, background: Workload, background_count: int) -> tuple[int, int]:
    clients = [start_thread(repeat_workload, cluster.open_connection(), current) for current in [workload] * CLIENT_COUNT + [background] * background_count]
    counts = [client.result() for client in clients][:CLIENT_COUNT]
    return sum(count[0] for count in counts), sum(count[1] for count in counts)


def run_tool(*arguments: str) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout


def sum_matches(pattern: str, output: str) -> int:
    return sum(map(int, re.findall(pattern, output)))


def measure_workloads(cluster: FaultCluster) -> Iterator[tuple[str, tuple[int, int]]]:
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE jobs (id BIGINT PRIMARY KEY AUTO_INCREMENT, state INT, KEY (state))", "CREATE TABLE posts (id INT PRIMARY KEY, view_count INT, score DOUBLE)")
    insert_rows(root, "posts", POST_COUNT, lambda number: f"{number}, 0, 0")
    yield "queue", run_clients(cluster, claim_job, add_job, 2)
    increment = make_post_workload("view_count = view_count + 1")
    yield "read, then increment another row", run_clients(cluster, increment, increment, 0)
    yield "read, then overwrite another row", run_clients(cluster, make_post_workload("score = RAND()"), increment, 0)

    port, password = cluster.sql_addresses[0].split(":")[1], cluster.get_root_password()
    for row_count, distribution in [(10000, "special"), (1000, "pareto")]:
        sysbench = ["sysbench", "oltp_read_write", "--mysql-host=127.0.0.1", f"--mysql-port={port}", "--mysql-user=root", f"--mysql-password={password}",
                    "--mysql-db=d", f"--table-size={row_count}", f"--rand-type={distribution}", "--auto_inc=off"]
        run_tool(*sysbench, "prepare")
        output = run_tool(*sysbench, "--threads=16", f"--time={DURATION_SECONDS}", "run")
        run_tool(*sysbench, "cleanup")
        yield f"oltp_read_write, {row_count} rows, {distribution}", (sum_matches(r"transactions: +(\d+)", output), sum_matches(r"ignored errors: +(\d+)", output))

    tpcc = ["go-tpc", "tpcc", "--port", port, "--password", password, "--db", "tpcc", "--warehouses", "1", "--threads", str(CLIENT_COUNT)]
    run_tool(*tpcc, "prepare", "--no-check")
    output = run_tool(*tpcc, "run", "--time", f"{2 * DURATION_SECONDS}s", "--ignore-error")
    yield "TPC-C", (sum_matches(r"\[Summary\] [A-Z_]+(?<!_ERR) - .*?Count: (\d+)", output), output.count("Error 1213"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", metavar="BINARY", nargs="+")
    for binary in parser.parse_args().binaries:
        cluster = FaultCluster(os.path.abspath(binary), tempfile.mkdtemp(prefix="rangefill-conflicts-"))
        try:
            for name, (commit_count, conflict_count) in measure_workloads(cluster):
                print(f"{binary}: {name}: {commit_count} commits, {conflict_count} conflicts, {conflict_count / (commit_count + conflict_count):.1%}", flush=True)
        finally:
            cluster.remove_cluster()


if __name__ == "__main__":
    main()
