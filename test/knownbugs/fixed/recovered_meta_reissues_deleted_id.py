"""recover-meta continues from a survivor that has missed a block of AUTO_INCREMENT values, and issues that of a deleted row again.

The stores accept the survivor. --control does not pause it.
"""
# requires: slow timing
from harness import require_condition
from operator_support import recover_meta, retry_refused_recovery, select_survivor
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO t VALUES (NULL)")
    survivor_name = select_survivor(cluster, is_paused=not is_control)
    root.run_sql("INSERT INTO t VALUES (NULL), (NULL)", "DELETE FROM t WHERE id > 1")
    recover_meta(cluster, survivor_name)
    require_condition(lambda: cluster.try_sql("INSERT INTO d.t VALUES (NULL)").error_code is None, "a serving gateway")
    new_id = int(str(cluster.try_sql("SELECT MAX(id) FROM d.t")))
    yield "an id above 3", new_id, new_id <= 3


run_reproduction(retry_refused_recovery(reproduce_bug))
