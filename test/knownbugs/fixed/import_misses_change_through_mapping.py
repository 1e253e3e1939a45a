"""An import's file changes through a shared mapping, which updates no file time, and the table gets rows of both versions.

--control leaves the file unchanged.
"""
import mmap

from claims_support import set_node_settings, wait_for_job
from harness import start_thread
from reproduction import run_reproduction

ROW_COUNT = 200_000


def format_file(version):
    return ("id,version,note\n" + "".join(f"{row_id},{version},{'x' * 20}\n" for row_id in range(ROW_COUNT))).encode()


def reproduce_bug(cluster, is_control):
    set_node_settings(checkpoint_rows=2000, slots=2)
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, version INT, note VARCHAR(100), KEY by_version (version))", "SET GLOBAL index_build_max_rows_per_second = 4000")
    path, first, second = cluster.temporary_directory / "t.csv", format_file(1), format_file(2)
    path.write_bytes(first)
    with open(path, "r+b") as source_file, mmap.mmap(source_file.fileno(), 0) as mapping:
        mapping[:] = first  # Only the first write to a page updates the times.
        pending = start_thread(cluster.try_command, "import", "--table", "d.t", f"file://{path}")
        wait_for_job(cluster, 1, lambda job: job["rows_scanned"] > 0)
        if not is_control:
            mapping[:] = second
        root.run_sql("SET GLOBAL index_build_max_rows_per_second = 0")
        process = pending.result()
    rows = root.run_sql("SELECT version, COUNT(*) FROM t GROUP BY version ORDER BY version").rows
    is_rejected = not is_control and "the file has changed" in process.stderr and rows == []
    yield (f"{ROW_COUNT} rows of version 1, or an error that names the change and no rows", f"exit status {process.returncode} {process.stderr.strip()[-100:]}; {rows}",
           not is_rejected and rows != [["1", str(ROW_COUNT)]])


run_reproduction(reproduce_bug)
