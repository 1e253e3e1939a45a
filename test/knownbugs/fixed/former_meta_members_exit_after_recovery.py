"""After recover-meta on the intact meta-1, its peers start first on their old disks, while the stores are down. No meta node may exit.

With --control, meta-1 starts first.
"""
# requires: slow timing
import subprocess

from harness import wait_until
from meta_files import find_log_lines
from reproduction import META_NAMES, run_reproduction


def reproduce_bug(cluster, is_control):
    cluster.start_with_database()
    cluster.kill_nodes(*cluster.list_node_names())
    subprocess.run([cluster.binary, "cluster", "recover-meta", "--data-dir", cluster.get_data_directory("meta-1"), "--accept-data-loss"], check=True, capture_output=True)
    for name in META_NAMES if is_control else reversed(META_NAMES):
        cluster.try_command("cluster", "restart-node", name, timeout_seconds=3)
    has_exited = wait_until(lambda: find_log_lines(cluster, "^(rangefill|panic):"), 15)
    yield "no exit", find_log_lines(cluster, "^(rangefill|panic):"), has_exited


run_reproduction(reproduce_bug)
