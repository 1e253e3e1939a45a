"""A follower with a nearly full disk falls behind the truncated log. After the leader's death it refuses the snapshot that the quorum needs.

With --control, the follower has enough space.
"""

import time

from reproduction import run_reproduction, set_free_bytes


def reproduce_bug(cluster, is_control):
    mount_point = cluster.mount_store_disks(900)[2]
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, payload MEDIUMBLOB)", "INSERT INTO t VALUES (1, '')")
    set_free_bytes(mount_point, (200 if is_control else 28) << 20)
    time.sleep(2)
    for index in range(200):
        root.run_sql(f"UPDATE t SET payload = REPEAT('{index:08}', 12500) WHERE id = 1")
    time.sleep(8)
    cluster.kill_nodes(cluster.list_ranges()[0]["leader"])
    result = cluster.try_sql("SELECT id FROM d.t WHERE id = 1", 70)
    yield "1", result, result.error_code is not None


run_reproduction(reproduce_bug, "--mount")
