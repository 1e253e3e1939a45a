"""If the response of meta is lost or late, accept-old-disk repeats its request, fails because the store is no longer refused, and names no table.

--control drops no packet.
"""
# requires: slow root unshare ip nft
import shutil
import signal
import subprocess
import time

from failover_support import add_process_ports, create_filter
from harness import insert_rows, require_condition, start_thread
from operator_support import STORE_NAMES
from reproduction import run_reproduction
from upgrades_support import set_row_limit


def reproduce_bug(cluster, is_control):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE audit (id INT PRIMARY KEY)")
    insert_rows(root, "t", 1500, str)
    set_row_limit(cluster, 300)
    rewrite = start_thread(root.run_sql, "ALTER TABLE t FORCE")
    time.sleep(3)
    cluster.send_signal(signal.SIGSTOP, *STORE_NAMES)
    time.sleep(0.2)  # SIGSTOP is asynchronous.
    subprocess.run(["cp", "-a", *map(cluster.get_data_directory, STORE_NAMES), cluster.temporary_directory], check=True)
    cluster.send_signal(signal.SIGCONT, *STORE_NAMES)
    set_row_limit(cluster, 0)
    rewrite.result()
    root.run_sql("ALTER TABLE audit FORCE", "BEGIN", "INSERT INTO t VALUES (0)")
    time.sleep(2)
    cluster.kill_nodes(*STORE_NAMES)
    for name in STORE_NAMES:
        shutil.rmtree(cluster.get_data_directory(name))
        (cluster.temporary_directory / name).rename(cluster.get_data_directory(name))
    start_thread(cluster.try_restart_nodes, *STORE_NAMES)
    require_condition(lambda: "accept-old-disk" in cluster.try_command("cluster", "status").stdout, "`cluster status` to name accept-old-disk")
    time.sleep(3)
    process = subprocess.Popen([cluster.binary, "cluster", "accept-old-disk", *STORE_NAMES, "--dir", cluster.directory],
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    require_condition(lambda: "incomplete_1" in str(cluster.try_sql("SHOW TABLES FROM d")), "the rename")
    if not is_control:
        # The pause keeps the command from cancelling the request, which waits for the open transaction's lease.
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.2)  # SIGSTOP is asynchronous.
        create_filter("tcp dport @ports drop;")
        add_process_ports(process.pid)
        time.sleep(14)
        process.send_signal(signal.SIGCONT)
    output = process.communicate()[0]
    yield "exit status 0, and an output that names d.t and d.audit", f"exit status {process.returncode}: {output}", process.returncode != 0 or "d.t " not in output or "d.audit" not in output


run_reproduction(reproduce_bug, "--net")
