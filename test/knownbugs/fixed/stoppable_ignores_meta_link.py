"""`wait-until-stoppable` lets the meta leader stop although its followers cannot reach each other, and all writes then fail.

The script enters a new network namespace, and filters by the group id of each follower. With --control, no link is cut.
"""
# requires: slow root unshare ip nft

import subprocess
import time

from harness import require_condition, wait_until
from reproduction import META_NAMES, run_reproduction


def reproduce_bug(cluster, is_control):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY)")
    group_ids = {name: 4000 + index for index, name in enumerate(META_NAMES)}
    for name, group_id in group_ids.items():
        subprocess.run([cluster.binary, "cluster", "restart-node", name, "--dir", cluster.directory], group=group_id, check=True, capture_output=True)
    leader, *followers = sorted(cluster.get_nodes("meta"), key=lambda node: not node["is_meta_leader"])
    if not is_control:
        rules = [f"meta skgid {group_ids[source['name']]} tcp dport {target['address'].rsplit(':', 1)[1]} drop;" for source, target in (followers, followers[::-1])]
        subprocess.run(["nft", "-f", "-"], input=f"table inet links {{ chain output {{ type filter hook output priority 0; {' '.join(rules)} }}; }}\n", text=True, check=True)
    time.sleep(12)

    def try_write():
        return cluster.try_sql("REPLACE INTO d.t VALUES (1)").error_code is None
    require_condition(try_write, "a write before the stop")
    is_stoppable = cluster.try_command("cluster", "wait-until-stoppable", leader["name"], timeout_seconds=20).returncode == 0
    if is_stoppable:
        cluster.run_command("cluster", "stop-node", leader["name"])
    is_written = wait_until(try_write)
    yield "a write within 30 s", f"is_stoppable={is_stoppable} is_written={is_written}", not is_written


run_reproduction(reproduce_bug, "--net")
