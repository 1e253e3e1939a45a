"""Eight transactions fill the gateway's memory budget and commit together, which takes it beyond twice --max-heap-bytes.

--control rolls them back."""
# requires: slow
import os
import pathlib
import re

from harness import start_thread
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY, body LONGBLOB)")
    sessions = [cluster.open_connection() for _ in range(8)]
    for batch_index in range(160):
        rows = ",".join(f"({20 * batch_index + offset}, REPEAT('x', 50000))" for offset in range(20))
        if batch_index < len(sessions):
            sessions[batch_index].run_sql("BEGIN")
        sessions[batch_index % len(sessions)].run_sql(f"INSERT INTO t VALUES {rows}")
    for future in [start_thread(session.run_sql, "ROLLBACK" if is_control else "COMMIT") for session in sessions]:
        future.result()
    status = pathlib.Path(f"/proc/{cluster.get_pid('gateway-1')}/status").read_text()
    peak_mebibytes = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10
    yield "at most 512 MiB resident", f"{peak_mebibytes} MiB", peak_mebibytes > 512


os.environ.update(RANGEFILL_MAX_HEAP_BYTES="256MiB", GOMAXPROCS="4")
run_reproduction(reproduce_bug)
