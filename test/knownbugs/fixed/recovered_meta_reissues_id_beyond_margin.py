"""recover-meta continues from a survivor that has missed more AUTO_INCREMENT values than a recovery skips, and issues those of deleted rows again.

The stores must refuse that survivor. --control does not pause it.
"""
# requires: slow timing
from harness import require_condition
from operator_support import SurvivorRefusedError, recover_meta, select_survivor
from reproduction import run_reproduction

ROW_COUNT = 500


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO t VALUES (NULL)")
    survivor_name = select_survivor(cluster, is_paused=not is_control)
    root.run_sql("INSERT INTO t VALUES " + ", ".join(["(NULL)"] * ROW_COUNT), "DELETE FROM t WHERE id > 1")
    try:
        recover_meta(cluster, survivor_name)
    except SurvivorRefusedError:
        status = cluster.try_command("cluster", "status").stdout
        yield "a status that names accept-old-meta", status[-300:], "accept-old-meta" not in status
        return
    require_condition(lambda: cluster.try_sql("INSERT INTO d.t VALUES (NULL)").error_code is None, "a serving gateway")
    new_id = int(str(cluster.try_sql("SELECT MAX(id) FROM d.t")))
    yield f"an id above {ROW_COUNT + 1}", new_id, new_id <= ROW_COUNT + 1


run_reproduction(reproduce_bug)
