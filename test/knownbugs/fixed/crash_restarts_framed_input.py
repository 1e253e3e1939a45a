"""After a worker's crash, an import reads UTF-16 text in many zstd frames again from byte 0. The control has plain UTF-8."""

from claims_support import CSV_COLUMNS, ObjectServer, format_job, get_job, make_csv, set_node_settings, wait_for_job
from harness import start_thread
from reproduction import run_reproduction

ROW_COUNT = 600_000
FRAME_BYTES = 100_001


def encode_frames(data):
    """Returns zstd frames (RFC 8878) of one raw block each."""
    blocks = [data[offset:offset + FRAME_BYTES] for offset in range(0, len(data), FRAME_BYTES)]
    return b"".join(b"\x28\xb5\x2f\xfd\x00\x58" + (len(block) << 3 | 1).to_bytes(3, "little") + block for block in blocks)


def reproduce_bug(cluster, is_control):
    server, text = ObjectServer(), make_csv(ROW_COUNT)
    data = server.objects["/exports/rows"] = text if is_control else encode_frames(text.decode().encode("utf-16"))
    set_node_settings(checkpoint_rows=5000, slots=1)
    root = cluster.start_with_database()
    root.run_sql(f"CREATE TABLE t ({CSV_COLUMNS})", "SET GLOBAL index_build_max_rows_per_second = 100000")
    outcome = start_thread(cluster.try_command, "import", "--table", "d.t", "s3://exports/rows")
    wait_for_job(cluster, 1, lambda job: job["rows_scanned"] >= 0.7 * ROW_COUNT)
    cluster.kill_nodes("worker-1")
    job, server.sent_bytes = get_job(cluster, 1), 0
    cluster.run_command("cluster", "restart-node", "worker-1")
    outcome.result().check_returncode()
    yield "the rest of the import reads less than the file", f"{server.sent_bytes} of {len(data)} bytes after {format_job(job)}", server.sent_bytes >= len(data)
    row_count = str(root.run_sql("SELECT COUNT(*) FROM t"))
    yield f"{ROW_COUNT} rows", row_count, row_count != str(ROW_COUNT)


run_reproduction(reproduce_bug)
