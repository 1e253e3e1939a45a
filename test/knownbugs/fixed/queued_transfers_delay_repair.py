"""A store dies. Its leaders move before meta sees it as dead, so the scheduler queues leader transfers back to it.
They fail one after another, and their ranges are not repaired meanwhile, although `remove-node` "starts the repair at once".

With --control, a restart of the meta leader discards the queue before the removal.
"""
# requires: slow

import json
import os
import subprocess
import time

from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    os.environ.update(GOMAXPROCS="3", RANGEFILL_LOG_LEVEL="debug")
    cluster.start_with_database("--stores", "4")
    cluster.run_command("workload", "init", "--rows", "30000", "--ranges", "300")
    workload = subprocess.Popen([cluster.binary, "workload", "run", "--rate", "500", "--uniform-share", "1", "--duration", "100s", "--dir", cluster.directory],
                                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(12)  # A meta leader does not balance in its first 10 s.
    cluster.kill_nodes("store-2")
    time.sleep(4)
    if is_control:
        cluster.run_command("cluster", "restart-node", next(node["name"] for node in cluster.get_nodes("meta") if node["is_meta_leader"]))
    cluster.run_command("cluster", "remove-node", "store-2")
    range_counts, deadline = [], time.monotonic() + 30
    while time.monotonic() < deadline and range_counts[-1:] != [0]:
        time.sleep(2)
        range_counts.append(json.loads(cluster.run_command("cluster", "status", "--json"))["under_replicated_range_count"])
    workload.kill()
    transfer_count = sum(path.read_text().count("reason=balance_leaders") for path in cluster.directory.glob("logs/meta*"))
    yield "no under-replicated range 30 s after the removal", f"range_counts={range_counts} (every 2 s), failed transfer_count={transfer_count}", range_counts[-1] > 0


run_reproduction(reproduce_bug)
