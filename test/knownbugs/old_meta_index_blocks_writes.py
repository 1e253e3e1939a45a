"""After `accept-old-meta`, the dropped index of an AUTO_INCREMENT column is listed without ranges, and writes to its table wait.

With --control, the index is not dropped.
"""

import time

from harness import require_condition
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, amount INT AUTO_INCREMENT, KEY by_amount (amount))")
    cluster.copy_meta_directories()
    root.run_sql("CREATE INDEX newer ON t (amount, id)", "CREATE DATABASE other" if is_control else "DROP INDEX by_amount ON t")
    time.sleep(5)
    cluster.restore_meta_directories()
    cluster.try_start_nodes()
    cluster.run_command("cluster", "accept-old-meta")
    require_condition(lambda: cluster.try_sql("SELECT * FROM d.t").error_code is None, "a successful read")
    result = cluster.try_sql("INSERT INTO d.t VALUES (1, 1)", 40)
    yield "OK within 40 s", result, result.error_code is not None


run_reproduction(reproduce_bug)
