"""store-1 misses a split and an advance of the safe point, and damage blocks its log. store-2 is damaged at other
offsets, and the disk of store-3 is lost. Every row has an intact copy, but the tables stay unreadable.

--control stops store-1 only after those changes.
"""
# requires: slow

import os
import shutil
import time

from harness import wait_until
from reproduction import run_reproduction

ROW_COUNT = 100_000
TABLES = ["collected", "divided"]


def damage_files(cluster, store_name, start_offset):
    """Damages each file at more offsets than two copies can be combined from."""
    for path in cluster.list_segment_files(store_name):
        with path.open("r+b") as segment_file:
            for index in range(14):
                segment_file.seek(int(path.stat().st_size * 0.93) - start_offset - index * 42_000)
                segment_file.write(bytes(8000))  # More than a block, so that keys are damaged too.


def reproduce_bug(cluster, is_control):
    os.environ.update(RANGEFILL_GC_RETENTION="1s")
    root, path = cluster.start_with_database(), cluster.temporary_directory / "rows.csv"
    path.write_text("id,token\n" + "".join(f"{2 * row_id},x{os.urandom(12).hex()}\n" for row_id in range(ROW_COUNT)))
    for table in TABLES:
        root.run_sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, token VARCHAR(99))")
        cluster.run_command("import", "--table", f"d.{table}", str(path))
        root.run_sql(f"UPDATE {table} SET token = REVERSE(token) WHERE id % 10 = 0")
    time.sleep(20)  # The stores compact the updates.
    if not is_control:
        cluster.run_command("cluster", "stop-node", "store-1")
    for table in TABLES:
        for row_id in range(1, 2 * ROW_COUNT, 1000):
            root.run_sql(f"INSERT INTO {table} VALUES ({row_id}, 'new')")
        root.run_sql(f"DELETE FROM {table} WHERE id % 1000 = 2")
    time.sleep(15)
    cluster.try_command("range", "split", "--table", "d.divided", "--count", "2", timeout_seconds=20)
    queries = {table: f"SELECT COUNT(*), SUM(CRC32(CONCAT(id, token))) FROM d.{table}" for table in TABLES}
    expected = {table: str(root.run_sql(query)) for table, query in queries.items()}
    cluster.stop_nodes()
    damage_files(cluster, "store-1", 21_000)
    damage_files(cluster, "store-2", 0)
    shutil.rmtree(cluster.get_data_directory("store-3") / "store")
    cluster.try_start_nodes()
    is_consistent = wait_until(lambda: cluster.try_command("range", "check", timeout_seconds=10).returncode == 0, 90)
    yield "a passing range check", f"is_consistent={is_consistent}", not is_consistent
    for table, query in queries.items():
        actual = str(cluster.try_sql(query))
        yield f"{table}: {expected[table]}", actual, actual != expected[table]


run_reproduction(reproduce_bug)
