"""accept-old-disk waits for a client's open transaction before it admits any store. Its next attempt does not name the tables that the first has changed.

--control commits that transaction before the stores fail.
"""
# requires: slow
import shutil
import signal
import subprocess
import time

from harness import insert_rows, require_condition, start_thread
from operator_support import STORE_NAMES
from reproduction import run_reproduction
from upgrades_support import set_row_limit


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE accounts (id INT PRIMARY KEY)", "CREATE TABLE audit (id INT PRIMARY KEY)", "CREATE TABLE parent (id INT PRIMARY KEY)",
                 "CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parent (id))")
    for table in ("accounts", "parent"):
        insert_rows(root, table, 1500, str)
    set_row_limit(cluster, 300)
    rewrites = [start_thread(cluster.open_connection().run_sql, f"ALTER TABLE {table} FORCE") for table in ("accounts", "parent")]
    time.sleep(3)
    cluster.send_signal(signal.SIGSTOP, *STORE_NAMES)
    time.sleep(0.2)  # SIGSTOP is asynchronous.
    subprocess.run(["cp", "-a", *map(cluster.get_data_directory, STORE_NAMES), cluster.temporary_directory], check=True)
    cluster.send_signal(signal.SIGCONT, *STORE_NAMES)
    set_row_limit(cluster, 0)
    for rewrite in rewrites:
        rewrite.result()
    root.run_sql("ALTER TABLE audit FORCE", "BEGIN", "INSERT INTO child VALUES (1)", "COMMIT" if is_control else "SELECT 1")
    time.sleep(2)
    cluster.kill_nodes(*STORE_NAMES)
    for name in STORE_NAMES:
        shutil.rmtree(cluster.get_data_directory(name))
        (cluster.temporary_directory / name).rename(cluster.get_data_directory(name))
    start_thread(cluster.try_restart_nodes, *STORE_NAMES)
    require_condition(lambda: "accept-old-disk" in cluster.try_command("cluster", "status").stdout, "`cluster status` to name accept-old-disk")
    time.sleep(3)
    acceptance = start_thread(cluster.try_command, "cluster", "accept-old-disk", *STORE_NAMES)
    for _ in range(70):
        time.sleep(0 if acceptance.done() else 1)
    yield "accept-old-disk ends within 70 s", f"is_done={acceptance.done()}", not acceptance.done()
    root.close_socket()
    process = acceptance.result()
    tables = cluster.try_sql("SHOW TABLES FROM d")
    for table in ("d.accounts", "d.audit", "d.parent"):
        yield f"the output names {table}", f"exit status {process.returncode}, is_named={table in process.stderr}, tables: {tables}", table not in process.stderr


run_reproduction(reproduce_bug)
