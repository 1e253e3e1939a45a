"""After a worker's crash, an import reads a zstd file of one frame again from byte 0. Repeated crashes therefore stop all progress.

An S3 server sends 5 MB/s per request. Once 80% of the rows are scanned, the only worker is killed four times, 3.5 s after each restart.
A checkpoint of 5,000 rows takes under 0.1 s to fetch. The control has the same crashes, and an uncompressed file.
"""

import time

from claims_support import CSV_COLUMNS, ObjectServer, format_job, get_job, make_csv, set_node_settings, wait_for_job
from harness import start_thread
from reproduction import run_reproduction

ROW_COUNT = 1_000_000
CHECKPOINT_ROW_COUNT = 5000
CRASH_COUNT = 4


def encode_frame(data):
    """Returns a zstd frame (RFC 8878) with raw blocks."""
    offsets = range(0, len(data), 1 << 17)
    blocks = [data[offset:offset + (1 << 17)] for offset in offsets]
    return b"\x28\xb5\x2f\xfd\x00\x58" + b"".join((len(block) << 3 | (offset == offsets[-1])).to_bytes(3, "little") + block for offset, block in zip(offsets, blocks, strict=True))


def reproduce_bug(cluster, is_control):
    server, text = ObjectServer(), make_csv(ROW_COUNT)
    data = server.objects["/exports/rows"] = text if is_control else encode_frame(text)
    set_node_settings(checkpoint_rows=CHECKPOINT_ROW_COUNT, slots=1)
    root = cluster.start_with_database()
    root.run_sql(f"CREATE TABLE t ({CSV_COLUMNS})")
    root.run_sql("SET GLOBAL index_build_max_rows_per_second = 100000")
    start_thread(cluster.try_command, "import", "--table", "d.t", "s3://exports/rows")
    wait_for_job(cluster, 1, lambda job: job["rows_scanned"] >= 0.8 * ROW_COUNT)
    cluster.kill_nodes("worker-1")
    first_job, server.sent_bytes, server.bytes_per_second = get_job(cluster, 1), 0, 5_000_000
    if first_job["phase"] != "scan":
        raise RuntimeError(f"expected phase=scan: {format_job(first_job)}")
    for _ in range(CRASH_COUNT):
        cluster.run_command("cluster", "restart-node", "worker-1")
        time.sleep(3.5)
        cluster.kill_nodes("worker-1")
    new_row_count = get_job(cluster, 1)["rows_scanned"] - first_job["rows_scanned"]
    yield (f"at least {CRASH_COUNT * CHECKPOINT_ROW_COUNT} further rows are scanned between {CRASH_COUNT} crashes",
           f"{new_row_count} further rows; the server sent {server.sent_bytes} bytes of a file of {len(data)}, of which {first_job['rows_scanned']} rows were committed before",
           new_row_count < CRASH_COUNT * CHECKPOINT_ROW_COUNT)


run_reproduction(reproduce_bug)
