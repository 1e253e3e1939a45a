"""Meta goes back to 23a1ea9f after a leader of this release, and fails over. After accept-old-meta of a copy from before that,
AS OF a time of that release's term must not miss an acknowledged commit.

--control restarts the cluster with its current meta directories.
"""
# requires: slow 23a1ea9f
import time

from backups_support import get_server_time
from reproduction import META_NAMES, run_reproduction
from upgrades_support import accept_old_meta, start_previous_release, upgrade_stopped_cluster, use_binary

RELEASE = "RANGEFILL_RELEASED_BINARY"
ROW_COUNT = 10


def reproduce_bug(cluster, is_control):
    start_previous_release(cluster, variable_name=RELEASE).run_sql("CREATE TABLE t (id INT PRIMARY KEY)")
    upgrade_stopped_cluster(cluster, variable_name=RELEASE, must_finalize=False)
    cluster.run_command("backup", "retain", "--table", "d.t", "--for", "24h")
    cluster.copy_meta_directories()
    time.sleep(3)
    with use_binary(cluster, RELEASE):
        for name in META_NAMES:
            cluster.run_command("cluster", "restart-node", name)
        leader_name = next(node["name"] for node in cluster.get_nodes("meta") if node["is_meta_leader"])
        cluster.kill_nodes(leader_name)
        root, times_by_row_count = cluster.open_connection(), {}
        for row_count in range(1, ROW_COUNT + 1):
            root.run_sql(f"INSERT INTO t VALUES ({row_count})")
            times_by_row_count[row_count] = get_server_time(root)
        cluster.run_command("cluster", "restart-node", leader_name)
    time.sleep(6)
    if is_control:
        cluster.stop_nodes()
        cluster.start_nodes()
    else:
        accept_old_meta(cluster)
    for row_count, server_time in times_by_row_count.items():
        result = cluster.try_sql(f"SELECT COUNT(*) FROM d.t AS OF TIMESTAMP '{server_time}'")
        is_rejected = result.error_code == 1210 and "as_of_accepts_estimates" in result.error_message
        yield f"row_count={row_count}, or error 1210", str(result), not is_rejected and str(result) != str(row_count)


run_reproduction(reproduce_bug)
