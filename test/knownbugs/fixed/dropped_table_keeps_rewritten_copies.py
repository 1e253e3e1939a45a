"""DROP TABLE frees none of the old copies of a rewritten table until --gc-retention has passed. --control runs no rewrite."""
import contextlib
import os
import time

from harness import wait_until
from reproduction import run_reproduction

DELETION_TIMEOUT_SECONDS = 30
# A segment that no sweep has seen in use counts as staged, and stays for this long.
STAGING_SECONDS = 30


def measure_segment_mebibytes(cluster):
    size_bytes = 0
    for path in cluster.list_segment_files("store-1"):
        with contextlib.suppress(FileNotFoundError):
            size_bytes += path.stat().st_size
    return size_bytes >> 20


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    path = cluster.temporary_directory / "rows.csv"
    path.write_text("id,note\n" + "".join(f"{row_id},{os.urandom(60).hex()}\n" for row_id in range(200_000)))
    for delay_seconds, timeout_seconds in ((0, STAGING_SECONDS + DELETION_TIMEOUT_SECONDS), (5, DELETION_TIMEOUT_SECONDS)):
        root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, note TEXT)")
        cluster.run_command("import", "--table", "d.t", str(path))
        if not is_control:
            root.run_sql("ALTER TABLE t FORCE", "ALTER TABLE t FORCE")
        time.sleep(delay_seconds)
        root.run_sql("DROP TABLE t")
        is_deleted = wait_until(lambda: measure_segment_mebibytes(cluster) == 0, timeout_seconds)
        yield f"no segments {timeout_seconds} s after DROP TABLE at delay_seconds={delay_seconds}", f"{measure_segment_mebibytes(cluster)} MiB", not is_deleted


run_reproduction(reproduce_bug)
