"""The survivor holds every row, but has missed the end of a rewrite. After range recover the table is empty. --control builds an index instead."""
import time

from harness import insert_rows, require_condition, start_thread
from reproduction import run_reproduction


def count_replicas(cluster, store_name):
    return next(node["store"]["replica_count"] for node in cluster.get_nodes("store") if node["name"] == store_name)


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE orders (id INT PRIMARY KEY, amount INT)", "SET GLOBAL index_build_max_rows_per_second = 1000")
    insert_rows(root, "orders", 20000, lambda row_id: f"{row_id}, {row_id}")
    change = start_thread(cluster.open_connection().run_sql, "ALTER TABLE orders " + ("ADD INDEX (amount)" if is_control else "FORCE"))
    time.sleep(4)
    cluster.run_command("range", "check")  # All three stores have all rows.
    initial_count = count_replicas(cluster, "store-3")
    cluster.kill_nodes("store-3")
    root.run_sql("SET GLOBAL index_build_max_rows_per_second = 0")
    change.result()
    time.sleep(5)
    require_condition(lambda: is_control or count_replicas(cluster, "store-1") < initial_count, "the drop of the former keyspace")
    cluster.kill_nodes("store-1", "store-2")
    start_thread(cluster.try_restart_nodes, "store-3")
    for _ in range(2):
        cluster.run_command("cluster", "add-node", "--role", "store")
    time.sleep(8)  # The dead stores count as alive for 3 s, and store-3 must have reported its keyspaces.
    process = cluster.try_command("range", "recover", "--accept-loss-of", "store-1,store-2")
    if process.returncode != 0:
        yield "a refusal that names the table", process.stderr.strip()[-200:], "no live store has part of d.orders" not in process.stderr
        time.sleep(8)  # The store would delete a dropped keyspace in the background.
        replica_count = count_replicas(cluster, "store-3")
        yield f"store-3 keeps its {initial_count} replicas", replica_count, replica_count < initial_count
        cluster.try_restart_nodes("store-1", "store-2")
    row_count = str(cluster.try_sql("SELECT COUNT(*) FROM d.orders"))
    yield "20000 rows", row_count, row_count != "20000"


run_reproduction(reproduce_bug)
