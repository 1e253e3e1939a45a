"""After 30 s without a worker, an import's table comes online, and its foreign key check starts again.

The stores count their read requests, first for an import without a stop. In the second import, the only worker stops after 70% of as many,
until the table accepts a locking read. The control has no stop.
"""

import os
import signal
import time

from claims_support import create_parent_table, set_node_settings, start_child_import, sum_series
from harness import require_condition
from reproduction import run_reproduction

ROW_COUNT = 120_000
CHECKPOINT_ROW_COUNT = 2000


def reproduce_bug(cluster, is_control):
    def count_reads():
        time.sleep(0.1)
        return sum_series(cluster, "store", "request_seconds_count", "read")

    os.environ["GOMAXPROCS"] = "2"  # The duration of the check then depends little on the host's cores.
    set_node_settings(checkpoint_rows=CHECKPOINT_ROW_COUNT, slots=2)
    root = cluster.start_with_database()
    path = create_parent_table(cluster, root, ROW_COUNT)
    initial_count = count_reads()
    start_child_import(cluster, root, "first_child", path).result().check_returncode()
    baseline_count, initial_count = count_reads() - initial_count, count_reads()
    outcome = start_child_import(cluster, root, "child", path)
    if not is_control:
        require_condition(lambda: count_reads() - initial_count >= 0.7 * baseline_count, "70% of the reads")
        cluster.send_signal(signal.SIGTERM, "worker-1")
        require_condition(lambda: not cluster.get_pid("worker-1"), "the worker's exit")
        root.run_sql("SELECT id FROM child WHERE id = 0 FOR UPDATE")
        cluster.run_command("cluster", "restart-node", "worker-1")
    outcome.result().check_returncode()
    repeated_row_count = (count_reads() - initial_count - baseline_count) * ROW_COUNT // baseline_count
    yield (f"at most one checkpoint of {CHECKPOINT_ROW_COUNT} rows per slot is checked again",
           f"about {repeated_row_count} of {ROW_COUNT} rows were checked again (baseline_count={baseline_count} reads)", repeated_row_count > 10 * CHECKPOINT_ROW_COUNT)


run_reproduction(reproduce_bug)
