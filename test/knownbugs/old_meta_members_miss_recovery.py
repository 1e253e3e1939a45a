"""After recover-meta, the other two members start while the survivor is down, and serve SQL from the old cluster. The survivor's start then stops all SQL.

With --control, the survivor starts first.
"""

import subprocess
import time

from harness import wait_until
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    cluster.start_with_database()
    cluster.stop_nodes()
    subprocess.run([cluster.binary, "cluster", "recover-meta", "--data-dir", cluster.get_data_directory("meta-1"), "--accept-data-loss"], check=True)
    if is_control:
        cluster.try_restart_nodes("meta-1")
    else:
        cluster.try_restart_nodes("meta-2", "meta-3")
    cluster.try_restart_nodes(*(("meta-2", "meta-3") if is_control else ()), "store-1", "store-2", "store-3", "worker-1", "gateway-1")
    cluster.open_connection().run_sql("CREATE TABLE t (id INT PRIMARY KEY)")
    if not is_control:
        cluster.try_restart_nodes("meta-1")
        time.sleep(3)
        cluster.try_restart_nodes("meta-2", "meta-3")
    is_readable = wait_until(lambda: cluster.try_sql("SELECT id FROM d.t", 5).error_code is None)
    yield "a readable table", f"is_readable={is_readable}", not is_readable


run_reproduction(reproduce_bug)
