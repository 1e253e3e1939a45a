"""Two of three stores have damaged Pebble blocks of one table, which the operator drops. An intact table is then filled
and truncated repeatedly. The damaged stores must free its space, as the intact store does. --control damages nothing.
"""
# requires: slow

import os
import time

from harness import insert_rows, require_condition, wait_until
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    os.environ.update(RANGEFILL_GC_RETENTION="30m", RANGEFILL_CACHE_BYTES="1MiB", GOMAXPROCS="3")
    damaged_names = ["store-1", "store-2"]
    root = cluster.start_with_database("--stores", "3")
    root.run_sql("CREATE TABLE cold (id INT PRIMARY KEY, token VARBINARY(100))", "CREATE TABLE hot (id INT PRIMARY KEY, v INT)",
                 "CREATE TABLE staging (id INT PRIMARY KEY, body BLOB)")
    insert_rows(root, "cold", 30000, lambda row_id: f"{row_id}, CONCAT('row_{row_id:05}_', x'{os.urandom(90).hex()}')")
    insert_rows(root, "hot", 4000, lambda row_id: f"{row_id}, 0")
    tokens = [bytes.fromhex(row[0])[20:60] for row in root.run_sql("SELECT HEX(token) FROM cold WHERE id % 3000 = 1500").rows]
    for name in damaged_names:
        cluster.run_command("cluster", "restart-node", name)  # Flushes the memtables.
    time.sleep(15)  # A store reads recent tables after its start.
    if not is_control:
        for name, store_tokens in zip(damaged_names, (tokens[0::2], tokens[1::2]), strict=True):
            for path in list(cluster.get_data_directory(name).glob("store/pebble/*.sst")):
                with path.open("r+b") as table_file:
                    for offset in [offset for offset in map(table_file.read().find, store_tokens) if offset >= 0]:
                        table_file.seek(offset)
                        table_file.write(b"damage")
        require_condition(lambda: len(list(cluster.directory.glob("data/*/store/damaged"))) == 2, "the damage markers")
    print("DROP TABLE:", cluster.try_sql("DROP TABLE d.cold"), flush=True)

    def measure_table_mebibytes():
        try:
            return [sum(path.stat().st_size for path in cluster.get_data_directory(f"store-{number}").glob("store/pebble/*.sst")) >> 20 for number in (1, 2, 3)]
        except FileNotFoundError:
            return measure_table_mebibytes()

    update_count, deadline = 0, time.monotonic() + 40
    while update_count < 12 and time.monotonic() < deadline:
        for first_id in range(0, 1000, 100):
            root.run_sql("INSERT INTO staging VALUES " + ",".join(f"({first_id + offset}, x'{os.urandom(30000).hex()}')" for offset in range(100)))
        root.run_sql("TRUNCATE TABLE staging", "UPDATE hot SET v = v + 1")
        update_count += 1
    wait_until(lambda: max(measure_table_mebibytes()) < 20, 40)
    sizes = measure_table_mebibytes()
    yield "every store frees the space of the truncated table", f"sst_mebibytes={sizes}", max(sizes) > sizes[2] + 100


run_reproduction(reproduce_bug)
