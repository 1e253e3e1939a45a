"""Two of three stores lose power together, and one returns. Although a quorum runs, no write succeeds.

With --control, only the processes of both stores are killed.
"""
# requires: slow

from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.run_command("range", "check")
    (cluster.kill_nodes if is_control else cluster.cut_power)("store-1", "store-2")
    cluster.try_restart_nodes("store-2")
    result = cluster.try_sql("INSERT INTO d.t VALUES (2)", 40)
    yield "OK within 40 s", result, result.error_code is not None


run_reproduction(reproduce_bug)
