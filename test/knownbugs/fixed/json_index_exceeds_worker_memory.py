"""A worker parses whole JSON documents for an index expression, outside of --memory-bytes.

With --control, each document has one long string instead of many small objects.
"""
# requires: slow

import os
import pathlib
import re

from reproduction import run_reproduction

MEMORY_MEBIBYTES, ROW_COUNT = 256, 6


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, document JSON)")
    items = """'"', REPEAT('x', 10000000), '"'""" if is_control else """REPEAT('{"a":1},', 1000000), '1'"""
    for row_id in range(ROW_COUNT):
        root.run_sql(f"""INSERT INTO t VALUES ({row_id}, CONCAT('{{"name":"n{row_id}","items":[', {items}, ']}}'))""")
    cluster.run_command("range", "split", "--table", "d.t", "--count", "5")
    result = root.try_statement("CREATE INDEX i ON t ((document->>'$.name'))")
    status = pathlib.Path(f"/proc/{cluster.get_pid('worker-1')}/status").read_text()
    peak_mebibytes = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10
    yield (f"OK or error 1071, and at most {MEMORY_MEBIBYTES * 3 // 2} MiB on the worker", f"{result}, {peak_mebibytes} MiB",
           result.error_code not in (None, 1071) or peak_mebibytes > MEMORY_MEBIBYTES * 3 // 2)


os.environ.update(RANGEFILL_MEMORY_BYTES=f"{MEMORY_MEBIBYTES}MiB", GOMAXPROCS="4")
run_reproduction(reproduce_bug)
