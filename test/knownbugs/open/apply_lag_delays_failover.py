"""A follower acknowledges entries faster than it applies them. After another store stops, writes wait for its backlog.

store-3 runs for 25 ms of every 100 ms, as under a CPU quota, and at full speed before the stop. --control does not throttle it.
"""
# requires: slow timing

import os
import signal
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction

DURATION_SECONDS, WRITER_COUNT, ROWS_PER_WRITER = int(os.environ.get("DURATION_SECONDS", "100")), 4, 5000


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, n INT, body TEXT)")
    insert_rows(root, "t", WRITER_COUNT * ROWS_PER_WRITER, lambda row_id: f"{row_id}, 0, REPEAT('x', 200)")
    deadline, pid = time.monotonic() + DURATION_SECONDS, cluster.get_pid("store-3")

    def update_rows(first_id):
        connection, commit_count = cluster.open_connection(), 0
        while time.monotonic() < deadline:
            connection.run_sql(f"UPDATE t SET n = n + 1 WHERE id > {first_id} AND id <= {first_id + ROWS_PER_WRITER}")
            commit_count += 1
        return commit_count

    def measure_write(row_id):
        result = cluster.try_sql(f"UPDATE d.t SET body = 'y' WHERE id = {row_id}", 100)
        return round(time.monotonic() - start_time, 1), str(result)

    writers = [start_thread(update_rows, index * ROWS_PER_WRITER) for index in range(WRITER_COUNT)]
    while time.monotonic() < deadline and not is_control:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.075)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.025)
    commit_count = sum(writer.result() for writer in writers)
    print(*[line for line in cluster.run_command("cluster", "status").splitlines() if "Ranges:" in line or "Cause:" in line], sep="\n")
    start_time = time.monotonic()
    check = cluster.try_command("cluster", "wait-until-stoppable", "store-1", timeout_seconds=1)
    print(f"wait-until-stoppable: exit status {check.returncode} after {time.monotonic() - start_time:.1f} s: {check.stderr[-200:]}")
    cluster.kill_nodes("store-1")
    start_time = time.monotonic()
    outcomes = [write.result() for write in [start_thread(measure_write, row_id) for row_id in (1, 7000, 13000, 20000)]]
    yield "writes within 5 s", f"(seconds, result)={outcomes}", max(outcomes)[0] > 10
    total = cluster.try_sql("SELECT SUM(n) FROM d.t")
    yield commit_count * ROWS_PER_WRITER, total, str(total) != str(commit_count * ROWS_PER_WRITER)


run_reproduction(reproduce_bug)
