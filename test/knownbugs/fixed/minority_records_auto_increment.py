"""Two of three stores are cut from meta, and commit rows whose AUTO_INCREMENT values only the third has recorded.

That store dies, so the two confirm a survivor of meta that lacks those values, and the id of a deleted row is issued again.
--control does not pause the survivor.
"""
# requires: slow root unshare ip nft
import signal
import subprocess
import time

from failover_support import cut_group_from_meta, restart_in_group, run_nft
from harness import require_condition
from operator_support import recover_meta, select_survivor
from reproduction import META_NAMES, run_reproduction

ROW_COUNT = 500


def reproduce_bug(cluster, is_control):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    root = cluster.start_with_database()
    restart_in_group(cluster, "store-2", "store-3")
    root.run_sql("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO t VALUES (NULL)")
    cut_group_from_meta(cluster)
    survivor_name = select_survivor(cluster, is_paused=not is_control)
    time.sleep(2)  # SIGSTOP is asynchronous.
    insertion = cluster.try_sql("INSERT INTO d.t VALUES " + ", ".join(["(NULL)"] * ROW_COUNT), timeout_seconds=90)
    max_id = int(str(root.run_sql("SELECT MAX(id) FROM t")))
    root.run_sql("DELETE FROM t WHERE id > 1")
    cluster.send_signal(signal.SIGKILL, *META_NAMES)
    cluster.kill_nodes("store-1")
    run_nft("delete table inet fault")
    recover_meta(cluster, survivor_name)
    require_condition(lambda: cluster.try_sql("INSERT INTO d.t VALUES (NULL)").error_code is None, "a serving gateway")
    new_id = int(str(cluster.try_sql("SELECT MAX(id) FROM d.t")))
    yield "OK or error 1205 for the INSERT", insertion, insertion.error_code not in (None, 1205)
    yield f"an id above {max_id}", new_id, new_id <= max_id


run_reproduction(reproduce_bug, "--net")
