"""A store's disk serves on another machine while a peer is down. Its older copy and meta's are restored, and with that peer it forgets a write.

With --control, the disk serves on the same machine.
"""
# requires: slow

import pathlib
import shutil
import signal
import subprocess

from harness import require_condition
from reproduction import META_NAMES, run_reproduction


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.run_command("range", "check")
    mappings = pathlib.Path(f"/proc/{cluster.get_pid('store-1')}/maps").read_text().split()
    cluster.kill_nodes("store-3")
    cluster.send_signal(signal.SIGTERM, "store-1")
    require_condition(lambda: not cluster.get_pid("store-1"), "the exit of store-1")
    cluster.copy_meta_directories()
    subprocess.run(["cp", "-a", cluster.get_data_directory("store-1"), cluster.temporary_directory], check=True)
    # The other machine has its own shared memory.
    records = {path: path.read_bytes() for path in map(pathlib.Path, mappings) if path.is_relative_to("/dev/shm") and not is_control}
    for path in records:
        path.unlink()
    cluster.try_restart_nodes("store-1")
    require_condition(lambda: not cluster.try_sql("REPLACE INTO d.t VALUES (2)").error_code, "a write")
    cluster.restore_meta_directories()
    shutil.rmtree(cluster.get_data_directory("store-1"))
    (cluster.temporary_directory / "store-1").rename(cluster.get_data_directory("store-1"))
    for path, contents in records.items():
        path.write_bytes(contents)
    cluster.try_restart_nodes(*META_NAMES, "store-1", "store-3", "gateway-1")
    result = cluster.try_sql("SELECT COUNT(*) FROM d.t")
    yield "2 or an error", result, str(result) == "1"


run_reproduction(reproduce_bug)
