"""Each store of an idle cluster flushes the range deletions of a drop, which free no space before that. A flush starts a new Pebble log.

The table has too many rows for point deletions, and too few bytes for an excision. --control drops nothing, and expects no flush.
"""
from harness import insert_rows, wait_until
from reproduction import run_reproduction


def list_pebble_logs(directory):
    return {path.name for path in directory.glob("[0-9]*.log")}


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)")
    insert_rows(root, "t", 5000, str)
    directories = [next(cluster.get_data_directory(store["name"]).rglob("MANIFEST-*")).parent for store in cluster.get_nodes("store")]
    logs_by_directory = {directory: list_pebble_logs(directory) for directory in directories}
    if not is_control:
        root.run_sql("DROP TABLE t")

    def count_flushed_stores():
        return sum(bool(list_pebble_logs(directory) - logs) for directory, logs in logs_by_directory.items())

    wait_until(lambda: count_flushed_stores() == len(directories), 10 if is_control else 60)
    expected_count, actual_count = 0 if is_control else len(directories), count_flushed_stores()
    yield f"flushed_store_count={expected_count}", actual_count, actual_count != expected_count


run_reproduction(reproduce_bug)
