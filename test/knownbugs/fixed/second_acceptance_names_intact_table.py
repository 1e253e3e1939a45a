"""A second accept-old-disk within a minute, for a later copy, tells the operator to drop a table whose rows that copy has.

--control waits 61 s between the two commands.
"""
# requires: slow
import shutil
import subprocess
import time

from harness import require_condition, start_thread
from operator_support import STORE_NAMES
from reproduction import run_reproduction


def copy_stores(cluster, copy_name):
    cluster.stop_nodes()
    (cluster.temporary_directory / copy_name).mkdir()
    subprocess.run(["cp", "-a", *map(cluster.get_data_directory, STORE_NAMES), cluster.temporary_directory / copy_name], check=True)
    cluster.start_nodes()


def accept_copy(cluster, copy_name):
    """Restores the copy beside running meta nodes, and returns the output of accept-old-disk."""
    cluster.kill_nodes(*STORE_NAMES)
    for name in STORE_NAMES:
        shutil.rmtree(cluster.get_data_directory(name))
        (cluster.temporary_directory / copy_name / name).rename(cluster.get_data_directory(name))
    restart = start_thread(cluster.try_restart_nodes, *STORE_NAMES)
    require_condition(lambda: "accept-old-disk" in cluster.try_command("cluster", "status").stdout, "`cluster status` to name accept-old-disk", 40)
    time.sleep(3)
    process = cluster.try_command("cluster", "accept-old-disk", *STORE_NAMES)
    if process.returncode != 0:
        raise RuntimeError(f"accept-old-disk has exit status {process.returncode}: {process.stderr}")
    restart.result()
    return process.stderr


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    copy_stores(cluster, "earlier")
    cluster.open_connection().run_sql("ALTER TABLE t FORCE", "INSERT INTO t VALUES (2)")
    copy_stores(cluster, "later")
    cluster.open_connection().run_sql("SELECT SLEEP(3)")
    if "d.t" not in accept_copy(cluster, "earlier"):
        raise RuntimeError("expected the first acceptance to name d.t")
    time.sleep(61 if is_control else 3)
    output = accept_copy(cluster, "later")
    cluster.stop_nodes()
    cluster.start_nodes()
    rows = cluster.try_sql("SELECT id FROM d.t")
    advice = [line for line in output.splitlines() if "d.t" in line]
    yield "no advice to drop d.t, whose rows 1 and 2 the later copy has", f"rows: {rows}; advice: {advice[:1]}", str(rows) == "1 | 2" and bool(advice)


run_reproduction(reproduce_bug)
