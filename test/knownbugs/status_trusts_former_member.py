"""If meta knows a range only from a former member, `cluster status` does not count it as unavailable, although all its stores are dead.

With --control, the former member stays stopped.
"""

import time

from harness import wait_until
from reproduction import META_NAMES, run_reproduction


def reproduce_bug(cluster, is_control):
    cluster.start_with_database("--stores", "9").run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")

    def move_range(*store_numbers):
        cluster.run_command("range", "move", str(cluster.list_ranges()[0]["id"]), "--to", ",".join(f"store-{number}" for number in store_numbers))
        time.sleep(2)  # The removed store learns this descriptor, and no later one.

    move_range(1, 3, 4)
    cluster.run_command("cluster", "stop-node", "store-3")
    move_range(1, 2, 3)
    move_range(1, 2, 5)
    cluster.kill_nodes("store-1", "store-2", "store-5", *META_NAMES)
    cluster.try_restart_nodes(*META_NAMES, *([] if is_control else ["store-3"]))
    time.sleep(10)  # The stores report their replicas.
    is_reported = wait_until(lambda: "(1 unavailable" in cluster.try_command("cluster", "status").stdout)
    yield "one unavailable range", f"is_reported={is_reported}", not is_reported


run_reproduction(reproduce_bug)
