"""A meta follower acknowledges entries, and dies before it learns of their commit. On a block-level copy without them, it elects a leader.

With --control, the follower keeps its disk, and must elect one.
"""
# requires: slow

import re
import signal
import time

from harness import start_thread, wait_until
from reproduction import META_NAMES, run_reproduction


def reproduce_bug(cluster, is_control):
    cluster.start_with_database()
    while True:
        leader_name = re.search(r"^(meta-\d+) .*leader", cluster.run_command("cluster", "status"), re.M)[1]
        follower_name, absent_name = sorted(set(META_NAMES) - {leader_name})
        identity_path = next(cluster.get_data_directory(follower_name).rglob("member.json"))
        cluster.kill_nodes(absent_name)
        cluster.send_signal(signal.SIGSTOP, follower_name)
        time.sleep(0.6)  # The leader sends renewals of leases meanwhile.
        cluster.send_signal(signal.SIGSTOP, leader_name)
        contents_by_path = {path: path.read_bytes() for pattern in ("etcd/member/wal/*.wal", "etcd/member/snap/db") for path in identity_path.parent.glob(pattern)}
        cluster.send_signal(signal.SIGCONT, follower_name)
        time.sleep(0.2)
        cluster.kill_nodes(follower_name, leader_name)
        if any(path.suffix == ".wal" and path.read_bytes().count(b"lease-renewals/") > contents.count(b"lease-renewals/") for path, contents in contents_by_path.items()):
            break
        cluster.try_start_nodes()
    if not is_control:
        for path, contents in contents_by_path.items():
            path.write_bytes(contents)
    restart = start_thread(cluster.try_restart_nodes, follower_name, absent_name)
    is_ready = wait_until(restart.done, 15) and restart.result()
    yield f"is_ready={is_control}", f"is_ready={is_ready}", is_ready != is_control


run_reproduction(reproduce_bug)
