"""Two replicas have the same imported segment, damaged in different rows, and the third disk is lost. store-1 has missed
more than the log holds. It rebuilds first, which turns its segment into a compaction at its old safe point, so store-2 can never use its rows.

With --control, store-2 starts 2.5 s before store-1 instead of after it, and so rebuilds first.
"""
# requires: slow root unshare

import os
import shutil
import time

from harness import start_thread, wait_until
from reproduction import META_NAMES, run_reproduction


def damage_files(cluster, store_name, start_fraction):
    """Uses more offsets than two copies can be combined from."""
    for path in cluster.list_segment_files(store_name):
        with path.open("r+b") as segment_file:
            for index in range(14):
                segment_file.seek(int(path.stat().st_size * (start_fraction + index * 0.06)))
                segment_file.write(b"damage")


def reproduce_bug(cluster, is_control):
    os.environ.update(RANGEFILL_GC_RETENTION="1s")
    cluster.mount_store_disks(500)
    root, path = cluster.start_with_database(), cluster.temporary_directory / "rows.csv"
    path.write_text("id,token\n" + "".join(f"{row_id},x{os.urandom(12).hex()}\n" for row_id in range(100_000)))
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, token MEDIUMTEXT)")
    cluster.run_command("import", "--table", "d.t", str(path))
    root.run_sql("UPDATE t SET token = 'first' WHERE id = 1")
    time.sleep(15)  # The safe point passes the import.
    cluster.run_command("cluster", "stop-node", "store-1")
    for _ in range(200):
        root.run_sql(f"UPDATE t SET token = '{os.urandom(50_000).hex()}' WHERE id = 1")
    time.sleep(15)
    query = "SELECT COUNT(*), SUM(CRC32(CONCAT(id, token))) FROM d.t"
    expected = str(root.run_sql(query))
    cluster.stop_nodes()
    damage_files(cluster, "store-1", 0.05)
    damage_files(cluster, "store-2", 0.08)
    shutil.rmtree(cluster.get_data_directory("store-3") / "store")
    first_store, second_store = ("store-2", "store-1") if is_control else ("store-1", "store-2")
    start_thread(cluster.try_restart_nodes, *META_NAMES)
    time.sleep(5)
    start_thread(cluster.try_restart_nodes, first_store)
    time.sleep(2.5)
    cluster.try_restart_nodes(second_store, "store-3", "gateway-1", "worker-1")
    wait_until(lambda: cluster.try_sql(query, 10).error_code is None or time.sleep(1), 150)
    for name in ("store-1", "store-2"):
        lines = [line for line in next(cluster.directory.glob(f"logs/{name}*")).read_text().splitlines() if "rebuil" in line]
        print(name, *lines[:1], *lines[1:][-1:], sep="\n  ")
    print(cluster.try_command("cluster", "status").stdout.partition("\n\n")[2].partition("SQL:")[0])
    actual = str(cluster.try_sql(query))
    yield expected, actual, actual != expected


run_reproduction(reproduce_bug, "--mount")
