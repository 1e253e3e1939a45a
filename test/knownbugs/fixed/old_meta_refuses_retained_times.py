"""After accept-old-meta, AS OF rejects every time since the copy of meta as an interruption, although the table retains it.

--control restarts the cluster with its current meta directories.
"""
import time

from backups_support import get_server_time
from reproduction import run_reproduction
from upgrades_support import accept_old_meta


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.run_command("backup", "retain", "--table", "d.t", "--for", "24h")
    cluster.copy_meta_directories()
    time.sleep(5)
    root.run_sql("INSERT INTO t VALUES (2)")
    query = f"SELECT id FROM d.t AS OF TIMESTAMP '{get_server_time(root)}'"
    root.run_sql("DELETE FROM t")
    time.sleep(2)
    if is_control:
        cluster.stop_nodes()
        cluster.start_nodes()
    else:
        accept_old_meta(cluster)
    result = cluster.try_sql(query)
    yield "1 | 2 for a retained time before the DELETE", result.error_message or str(result), str(result) != "1 | 2"


run_reproduction(reproduce_bug)
