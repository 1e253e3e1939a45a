"""Three tables fill all disks. DROP TABLE of one frees nothing, so writes keep failing with disk_full.

--control drops all three.
"""

import os
import random
import time

from harness import insert_rows, start_thread, wait_until
from reproduction import run_reproduction

TABLES = ["t0", "t1", "t2"]
WRITER_COUNT = 4


def reproduce_bug(cluster, is_control):
    cluster.mount_store_disks(600)
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE seed (id BIGINT PRIMARY KEY, payload BLOB)", *(f"CREATE TABLE {table} LIKE seed" for table in TABLES))
    insert_rows(root, "seed", 256, lambda _: f"{random.getrandbits(62)}, x'{os.urandom(4096).hex()}'")

    def insert_until_full(connection):
        rejection_count = 0
        while rejection_count < 80:
            if connection.try_statement(f"INSERT INTO {random.choice(TABLES)} SELECT id ^ {random.getrandbits(62)}, payload FROM seed").error_code:
                rejection_count += 1
                time.sleep(0.1)
    for writer in [start_thread(insert_until_full, cluster.open_connection()) for _ in range(WRITER_COUNT)]:
        writer.result()
    root.run_sql("DROP TABLE " + (",".join(TABLES) if is_control else TABLES[1]))
    is_written = wait_until(lambda: root.try_statement("REPLACE INTO seed VALUES (1, '')").error_code is None, 60)
    yield "a write within 60 s", f"is_written={is_written}", not is_written


run_reproduction(reproduce_bug, "--mount")
