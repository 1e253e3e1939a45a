"""A meta node that catches up by a snapshot after a change of members stores its former Raft configuration. Its next start exits as damaged.

meta-3 is stopped while a meta node is added and over 5,000 entries are written. --control adds the node after meta-3 has returned.
Then meta-2 and meta-3 are killed, and meta-3 is started.
"""
# requires: slow
import time

from meta_files import cycle_named_locks, find_log_lines
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.run_command("cluster", "stop-node", "meta-3")
    if not is_control:
        cluster.run_command("cluster", "add-node", "--role", "meta")
    cycle_named_locks(cluster, 16, 220)
    cluster.run_command("cluster", "restart-node", "meta-3")
    if is_control:
        cluster.run_command("cluster", "add-node", "--role", "meta")
    time.sleep(3)
    cluster.kill_nodes("meta-2", "meta-3")
    process = cluster.try_command("cluster", "restart-node", "meta-3", timeout_seconds=20)
    yield "a start of the healthy meta-3", f"exit_status={process.returncode} {find_log_lines(cluster, 'table of members')[:1]}", process.returncode != 0
    if process.returncode != 0:
        cluster.try_command("cluster", "restart-node", "meta-3", timeout_seconds=10)
    result = cluster.try_sql("SELECT id FROM d.t", timeout_seconds=10)
    yield "the row 1 while three of four meta nodes run", f"{result} {find_log_lines(cluster, 'waiting for the other')[-1:]}", str(result) != "1"


run_reproduction(reproduce_bug)
