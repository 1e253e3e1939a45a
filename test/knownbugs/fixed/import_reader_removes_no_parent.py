"""A transaction that has read a table during its import's foreign key check must not delete a checked parent. --control deletes nothing."""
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
    root.run_sql("BEGIN", "SELECT COUNT(*) FROM child")
    if not is_control:
        deletion = root.try_statement("DELETE FROM parent WHERE id = 0")
        yield "error 1213 or 1451 for the deletion", str(deletion), deletion.error_code not in (1213, 1451)
    root.try_statement("COMMIT")
    outcome.result().check_returncode()
    counts = str(cluster.open_connection().run_sql("SELECT (SELECT COUNT(*) FROM parent), (SELECT COUNT(*) FROM child)"))
    yield f"{ROW_COUNT} rows in both tables", counts, counts != f"{ROW_COUNT},{ROW_COUNT}"


run_reproduction(reproduce_bug)
