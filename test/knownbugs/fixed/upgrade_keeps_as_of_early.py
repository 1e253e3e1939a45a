"""AS OF a time just after a meta failover under 23a1ea9f misses an acknowledged commit, after an upgrade. --control kills a meta follower."""
# requires: 23a1ea9f
import time

from backups_support import get_server_time
from reproduction import run_reproduction
from upgrades_support import start_previous_release, upgrade_stopped_cluster, use_binary

RELEASE = "RANGEFILL_RELEASED_BINARY"


def count_rows(connection, server_time):
    return connection.try_statement(f"SELECT COUNT(*) FROM t AS OF TIMESTAMP '{server_time}'")


def check_count(connection, server_time, row_count, stage):
    result = count_rows(connection, server_time)
    is_rejected = result.error_code == 1210 and "as_of_accepts_estimates" in result.error_message
    return f"{stage}: row_count={row_count}, or error 1210", str(result), not is_rejected and str(result) != str(row_count)


def reproduce_bug(cluster, is_control):
    root = start_previous_release(cluster, variable_name=RELEASE)
    with use_binary(cluster, RELEASE):
        root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
        cluster.run_command("backup", "retain", "--table", "d.t", "--for", "24h")
        # An estimate lies between the two insertions, also if a busy host causes further failovers.
        time.sleep(5)
        first_time = get_server_time(root)
        time.sleep(5)
        name = next(node["name"] for node in cluster.get_nodes("meta") if node["is_meta_leader"] != is_control)
        cluster.kill_nodes(name)
        root.run_sql("INSERT INTO t VALUES (2)")
        second_time = get_server_time(root)
        cluster.run_command("cluster", "restart-node", name)
    root = upgrade_stopped_cluster(cluster, variable_name=RELEASE)
    yield check_count(root, second_time, 2, "after the upgrade")
    yield check_count(root, first_time, 1, "long before the failover")
    root.run_sql("INSERT INTO t VALUES (3)")
    time.sleep(0.01)
    result = count_rows(root, get_server_time(root))
    yield "3 rows at a time after the upgrade", str(result), str(result) != "3"
    root.try_statement("SET as_of_accepts_estimates = ON")
    result = count_rows(root, first_time)
    yield "an estimate has 1 row long before the failover", str(result), str(result) != "1"


run_reproduction(reproduce_bug)
