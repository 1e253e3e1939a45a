"""One bit flips in the element count of a leaf page of a stopped meta node, which hides a table's definition. The node restarts, sends a
snapshot to a lagging node, and the two outvote the intact one.

With --control, the file stays intact.
"""
# requires: slow
import time

from harness import start_thread, wait_until
from meta_files import cycle_named_locks, find_log_lines, flip_bits, get_database_path, list_record_leaves
from reproduction import run_reproduction

TABLE_COUNT = 20


def find_count_bit(path):
    """Returns (hidden_count, offset, mask) for the bit that hides a table's definition and the fewest other records."""
    return min((mask, offset + 10, mask) for offset, records in list_record_leaves(path) for mask in (1, 2, 4, 8)
               if len(records) & mask and len(records) > mask and any(b"marker_column" in value for _, value in records[-mask:]))


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    for index in range(TABLE_COUNT):
        connection.run_sql(f"CREATE TABLE t{index} (marker_column INT PRIMARY KEY)", f"INSERT INTO t{index} VALUES (1)")
    cluster.kill_nodes("meta-3")
    time.sleep(4)
    cycle_named_locks(cluster, 40, 200)
    cluster.kill_nodes("meta-1", "meta-2")
    if not is_control:
        path = get_database_path(cluster, "meta-1")
        flip_bits(path, *find_count_bit(path)[1:])
    restart = start_thread(cluster.try_restart_nodes, "meta-1", "meta-3")
    wait_until(restart.done, 15)
    start_thread(cluster.try_restart_nodes, "meta-2")
    time.sleep(12)
    is_running = bool(cluster.get_pid("meta-2"))
    yield "the intact meta-2 keeps running", f"is_running={is_running} {find_log_lines(cluster, 'differs|checksum')[:2]}", not is_running
    if not is_running:
        cluster.try_restart_nodes("meta-2")
    cluster.try_restart_nodes("gateway-1")
    failures = [result for index in range(TABLE_COUNT) if (result := str(cluster.try_sql(f"SELECT * FROM d.t{index}", 5))) != "1"]
    yield "one row in each table", f"failures={failures}", bool(failures)


run_reproduction(reproduce_bug)
