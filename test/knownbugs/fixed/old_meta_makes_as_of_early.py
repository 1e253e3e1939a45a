"""After accept-old-meta, AS OF a time just after a meta failover that the copy lacks misses acknowledged commits.

--control restarts the cluster with its current meta directories.
"""
import time

from backups_support import get_server_time
from reproduction import run_reproduction
from upgrades_support import accept_old_meta

ROW_COUNT = 10


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)")
    cluster.run_command("backup", "retain", "--table", "d.t", "--for", "24h")
    cluster.copy_meta_directories()
    time.sleep(3)
    leader_name = next(node["name"] for node in cluster.get_nodes("meta") if node["is_meta_leader"])
    cluster.kill_nodes(leader_name)
    root, times_by_row_count = cluster.open_connection(), {}
    for row_count in range(1, ROW_COUNT + 1):
        root.run_sql(f"INSERT INTO t VALUES ({row_count})")
        times_by_row_count[row_count] = get_server_time(root)
    cluster.run_command("cluster", "restart-node", leader_name)
    time.sleep(3)
    if is_control:
        cluster.stop_nodes()
        cluster.start_nodes()
    else:
        accept_old_meta(cluster)
    results = {count: cluster.try_sql(f"SELECT COUNT(*) FROM d.t AS OF TIMESTAMP '{server_time}'") for count, server_time in times_by_row_count.items()}
    # A stall of the meta leader's disk makes some times unreadable.
    counts = {count: str(result) for count, result in results.items() if "interruption" not in (result.error_message or "")}
    yield "each time has the rows that were inserted before it", f"{counts}", not counts or any(actual != str(expected) for expected, actual in counts.items())


run_reproduction(reproduce_bug)
