"""A transaction of large rows takes more than the 1 GB that deployment.md gives for a busy store. --control writes rows of 16 KB."""
# requires: slow

import os
import pathlib

from reproduction import run_reproduction

ROW_COUNT, MAX_PEAK_MEBIBYTES = 60, 1024


def reproduce_bug(cluster, is_control):
    os.environ["RANGEFILL_MAX_HEAP_BYTES"] = "4GiB"
    connection = cluster.start_with_database()
    connection.run_sql("CREATE TABLE t (id INT PRIMARY KEY, body LONGBLOB)", "CREATE TABLE ids (id INT PRIMARY KEY)",
                       "INSERT INTO ids VALUES " + ", ".join(f"({row_id})" for row_id in range(ROW_COUNT)),
                       f"INSERT INTO t SELECT id, REPEAT('a', {16_000 if is_control else 16_000_000}) FROM ids")
    statuses = [pathlib.Path(f"/proc/{store['pid']}/status").read_text() for store in cluster.get_nodes("store")]
    peak_mebibytes = max(int(status.split("VmHWM:")[1].split()[0]) >> 10 for status in statuses)
    yield f"each store's peak is at most {MAX_PEAK_MEBIBYTES} MiB", f"{peak_mebibytes} MiB", peak_mebibytes > MAX_PEAK_MEBIBYTES


run_reproduction(reproduce_bug)
