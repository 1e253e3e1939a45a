"""A store whose disk was slow for 5 s counts as slow until it syncs again, and so receives no repair. --control does not delay its syncs."""
# requires: root strace
import os
import subprocess
import time

from harness import wait_until
from reproduction import run_reproduction

REPAIR_TIMEOUT_SECONDS = 40
SYNC_CALLS = "io_submit,fdatasync"


def reproduce_bug(cluster, is_control):
    os.environ["RANGEFILL_STORE_LOST_TIMEOUT"] = "4s"
    root = cluster.start_with_database("--stores", "4")
    for table, store_names in (("t", "store-1,store-2,store-3"), ("u", "store-2,store-3,store-4")):
        root.run_sql(f"CREATE TABLE {table} (id INT PRIMARY KEY)")
        range_id = str(cluster.list_ranges("--table", f"d.{table}")[0]["id"])
        cluster.run_command("range", "move", range_id, "--to", store_names)
    injection = [] if is_control else ["-e", f"inject={SYNC_CALLS}:delay_enter=50000"]
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", f"trace={SYNC_CALLS}", *injection, "-p", str(cluster.get_pid("store-4"))])
    for row_id in range(50):
        root.run_sql(f"INSERT INTO u VALUES ({row_id})")
        time.sleep(0.1)
    time.sleep(1)
    if tracer.poll() is not None:
        raise RuntimeError(f"strace has exited with status {tracer.returncode}")
    tracer.terminate()
    tracer.wait()
    cluster.kill_nodes("store-1")

    def is_repaired():
        root.run_sql("REPLACE INTO t VALUES (0)")
        return "store-1" not in cluster.list_ranges("--table", "d.t")[0]["replicas"]

    has_repaired = wait_until(is_repaired, REPAIR_TIMEOUT_SECONDS)
    is_named = any(line.startswith("store-4") and "slow" in line for line in cluster.run_command("cluster", "status").splitlines())
    yield (f"store-4, whose disk is fast again, replaces the lost store-1 within {REPAIR_TIMEOUT_SECONDS} s",
           f"has_repaired={has_repaired} is_named_slow={is_named}", not has_repaired)


run_reproduction(reproduce_bug)
