"""A table that is created just after the only store of a zone has returned gets two replicas in another zone, whose loss then blocks it.

With --control, no table is created while the store is down, so meta does not suspect it.
"""
# requires: slow

from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database("--stores", "4", "--zones", "3")
    names_by_zone = {}
    for node in cluster.get_nodes("store"):
        names_by_zone.setdefault(node["zone"], []).append(node["name"])
    only_store, = min(names_by_zone.values(), key=len)
    cluster.kill_nodes(only_store)
    if not is_control:
        root.run_sql("CREATE TABLE earlier (id INT PRIMARY KEY)")
    cluster.run_command("cluster", "restart-node", only_store)
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.kill_nodes(*max(names_by_zone.values(), key=len))
    result = cluster.try_sql("INSERT INTO d.t VALUES (2)", 30)
    yield "OK", result, result.error_code is not None


run_reproduction(reproduce_bug)
