"""accept-old-disk exits with 0 but skips a named store that has not registered yet, because a new meta leader presumes it alive.

That store is then refused again. --control pauses no store.
"""
import shutil
import signal
import subprocess

from harness import require_condition, start_thread
from operator_support import STORE_NAMES, copy_directories
from reproduction import META_NAMES, run_reproduction


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY)")
    copy_directories(cluster, STORE_NAMES)
    cluster.open_connection().run_sql("INSERT INTO t VALUES (1)")
    cluster.stop_nodes()
    for name in STORE_NAMES:
        shutil.rmtree(cluster.get_data_directory(name))
        subprocess.run(["cp", "-a", cluster.temporary_directory / name, cluster.get_data_directory(name)], check=True)
    start_thread(cluster.try_restart_nodes, *STORE_NAMES)
    require_condition(lambda: all(map(cluster.get_pid, STORE_NAMES)), "the stores' processes")
    if not is_control:
        cluster.send_signal(signal.SIGSTOP, "store-2")
    start_thread(cluster.try_restart_nodes, *META_NAMES)
    require_condition(lambda: "store-1 runs on an old copy" in (cluster.directory / "logs" / "store-1.log").read_text(), "the refusal of store-1")
    process = cluster.try_command("cluster", "accept-old-disk", *STORE_NAMES)
    if not is_control:
        cluster.send_signal(signal.SIGCONT, "store-2")
    yield "exit status 0 only if every named store is accepted", f"exit status {process.returncode}: {process.stderr[-200:]}", (process.returncode == 0) != is_control


run_reproduction(reproduce_bug)
