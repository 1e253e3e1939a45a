"""A gateway that is cut from meta misses the rename by accept-old-disk, so its open transaction reads the partial rows under the former name.

--control leaves the gateway connected.
"""
# requires: slow root unshare ip nft
import shutil
import signal
import subprocess
import time

from failover_support import cut_group_from_meta, restart_in_group
from harness import insert_rows, require_condition, start_thread
from operator_support import STORE_NAMES
from reproduction import run_reproduction
from upgrades_support import set_row_limit

ROW_COUNT = 1500


def reproduce_bug(cluster, is_control):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    root = cluster.start_with_database("--gateways", "2", "--lease-ttl", "3s")
    restart_in_group(cluster, "gateway-2")
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)")
    insert_rows(root, "t", ROW_COUNT, str)
    set_row_limit(cluster, 300)
    rewrite = start_thread(root.run_sql, "ALTER TABLE t FORCE")
    time.sleep(3)
    cluster.send_signal(signal.SIGSTOP, *STORE_NAMES)
    time.sleep(0.2)  # SIGSTOP is asynchronous.
    subprocess.run(["cp", "-a", *map(cluster.get_data_directory, STORE_NAMES), cluster.temporary_directory], check=True)
    cluster.send_signal(signal.SIGCONT, *STORE_NAMES)
    set_row_limit(cluster, 0)
    rewrite.result()
    reader = cluster.open_connection(gateway_index=1, timeout_seconds=20)
    reader.run_sql("BEGIN", "SELECT COUNT(*) FROM t")
    time.sleep(2)
    cluster.kill_nodes(*STORE_NAMES)
    for name in STORE_NAMES:
        shutil.rmtree(cluster.get_data_directory(name))
        (cluster.temporary_directory / name).rename(cluster.get_data_directory(name))
    start_thread(cluster.try_restart_nodes, *STORE_NAMES)
    require_condition(lambda: "accept-old-disk" in cluster.try_command("cluster", "status").stdout, "`cluster status` to name accept-old-disk")
    time.sleep(3)
    # The gateway still trusts its last read of the marks, so the command must outlast that.
    if not is_control:
        cut_group_from_meta(cluster)
    cluster.run_command("cluster", "accept-old-disk", *STORE_NAMES)
    result = reader.try_statement("SELECT COUNT(*) FROM t")
    yield f"an error, or row_count={ROW_COUNT}", f"{result}; tables: {cluster.try_sql('SHOW TABLES FROM d')}", result.error_code is None and str(result) != str(ROW_COUNT)


run_reproduction(reproduce_bug, "--net")
