"""A store whose sync record shows a truncated log forgets that sign of loss if its next start is killed, so confirm-disk loses an acknowledged row.

Store 3 misses the write, and store 1 is absent until the others have served. --control omits the killed start.
"""
# requires: slow strace
import os
import pathlib
import subprocess
import time

from harness import wait_until
from reproduction import run_reproduction

MARKER = b"acknowledged-before-the-crash"
FRAME_ALIGNMENT = 4096


def truncate_log(store_directory):
    """Truncates the log file that holds MARKER before the first frame with it."""
    for path in store_directory.rglob("*"):
        if path.is_file() and path.name.isdigit() and (offset := path.read_bytes().find(MARKER)) >= 0:
            os.truncate(path, offset - offset % FRAME_ALIGNMENT)
            return
    raise RuntimeError(f"expected a log file with MARKER in {store_directory.name}")


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(50))", "INSERT INTO t VALUES (1, 'first')")
    cluster.run_command("range", "check")
    store_directory = cluster.get_data_directory("store-2")
    store_command = pathlib.Path(f"/proc/{cluster.get_pid('store-2')}/cmdline").read_text().split("\0")[:-1]
    cluster.kill_nodes("store-3")
    root.run_sql("INSERT INTO t VALUES (2, 'second')")
    time.sleep(4)
    root.run_sql("INSERT INTO t VALUES (3, 'third')", f"INSERT INTO t VALUES (4, '{MARKER.decode()}')")
    cluster.kill_nodes("store-1", "store-2")
    truncate_log(store_directory)
    if not is_control:
        # SIGKILL arrives after the registration, and before the replicas are loaded.
        start = subprocess.run(["strace", "-f", "-o", os.devnull, "-P", store_directory / "store" / "files", "-e", "inject=all:signal=KILL", *store_command],
                               capture_output=True, text=True, timeout=20)
        print("killed start:", *[line[-220:] for line in start.stderr.splitlines() if "registered the disk" in line or "damaged" in line] or [start.stderr[-400:]])
    subprocess.run([cluster.binary, "cluster", "confirm-disk", "--data-dir", store_directory], stdout=subprocess.DEVNULL, check=True)
    for name in ("store-2", "store-3"):
        cluster.try_command("cluster", "restart-node", name, timeout_seconds=4)
    early_ids = cluster.try_sql("SELECT id FROM d.t", 8)
    print("next start:", [line for line in next(cluster.directory.glob("log*/store-2*")).read_text().splitlines() if "registered the disk" in line][-1][-220:])
    cluster.try_restart_nodes("store-1")
    wait_until(lambda: cluster.try_sql("SELECT id FROM d.t").error_code is None, 60)
    late_ids = cluster.try_sql("SELECT id FROM d.t")
    yield "without store 1: ids 1 to 4, or no answer", early_ids, early_ids.error_code is None and str(early_ids) != "1 | 2 | 3 | 4"
    yield "after store 1 has returned: ids 1 to 4", late_ids, str(late_ids) != "1 | 2 | 3 | 4"


run_reproduction(reproduce_bug)
