"""An import's foreign key check must start again if the table has been online since its checkpoint.

The only worker is killed late in the check. Once its lease has ended, the parent of the first row is deleted. --control deletes nothing.
"""
import os

from claims_support import create_parent_table, set_node_settings, start_child_import, sum_series
from harness import require_condition
from reproduction import run_reproduction

ROW_COUNT = 120_000


def reproduce_bug(cluster, is_control):
    def count_reads():
        return sum_series(cluster, "store", "request_seconds_count", "read")

    os.environ["GOMAXPROCS"] = "2"  # The duration of the check then depends little on the host's cores.
    set_node_settings(checkpoint_rows=2000, slots=2)
    root = cluster.start_with_database()
    path = create_parent_table(cluster, root, ROW_COUNT)
    initial_count = count_reads()
    outcome = start_child_import(cluster, root, "child", path)
    # The check makes at least one read per row.
    require_condition(lambda: count_reads() - initial_count >= ROW_COUNT // 10, "the first checkpoints of the check")
    cluster.kill_nodes("worker-1")
    require_condition(lambda: cluster.try_sql("SELECT COUNT(*) FROM d.child FOR UPDATE").error_code is None, "an online table")
    if not is_control:
        root.run_sql("DELETE FROM parent WHERE id = 0")
    cluster.run_command("cluster", "restart-node", "worker-1")
    process = outcome.result()
    actual = (process.returncode, str(root.run_sql("SELECT COUNT(*) FROM child")), "has no parent" in process.stderr)
    expected = (0, str(ROW_COUNT), False) if is_control else (1, "0", True)
    yield f"exit status, rows, and whether an orphan is named: {expected}", f"{actual}", actual != expected


run_reproduction(reproduce_bug)
