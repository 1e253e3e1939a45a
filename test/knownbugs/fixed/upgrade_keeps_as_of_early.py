"""After an upgrade, AS OF a time just after a meta failover under 23a1ea9f misses an acknowledged commit. --control kills a meta follower."""
# requires: 23a1ea9f
import time

from backups_support import get_server_time
from reproduction import run_reproduction
from upgrades_support import start_previous_release, upgrade_stopped_cluster, use_binary

RELEASE = "RANGEFILL_RELEASED_BINARY"


def reproduce_bug(cluster, is_control):
    root = start_previous_release(cluster, variable_name=RELEASE)
    with use_binary(cluster, RELEASE):
        root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
        cluster.run_command("backup", "retain", "--table", "d.t", "--for", "24h")
        first_time = get_server_time(root)
        time.sleep(11)
        name = next(node["name"] for node in cluster.get_nodes("meta") if node["is_meta_leader"] != is_control)
        cluster.kill_nodes(name)
        root.run_sql("INSERT INTO t VALUES (2)")
        second_time = get_server_time(root)
        cluster.run_command("cluster", "restart-node", name)
        time.sleep(3)
    root = upgrade_stopped_cluster(cluster, variable_name=RELEASE)
    first, second = (root.try_statement(f"SELECT COUNT(*) FROM t AS OF TIMESTAMP '{server_time}'") for server_time in (first_time, second_time))
    yield "2 rows just after the failover, or error 1210", str(second), second.error_code != 1210 and str(second) != "2"
    # A busy host can cause an earlier failover.
    takeover_count = cluster.run_command("cluster", "events").count("is the meta leader")
    yield "1 row long before the failover", f"{first}; takeover_count={takeover_count}", str(first) != "1" and takeover_count <= 3


run_reproduction(reproduce_bug)
