"""A restarted meta node whose first proposal is lost is not ready for 7 s. If it is elected meanwhile, all SQL stalls although all three nodes run.

The leader pauses repeatedly for about 1.6 s while a follower restarts. If that follower is not ready then, each leader is paused for 0.6 s until it leads.
The loss of the proposal depends on timing, so the script makes up to MAX_ATTEMPT_COUNT attempts.
--control starts the pauses only once the follower is ready.
"""
# requires: slow timing
import random
import re
import signal
import time

from harness import start_thread
from reproduction import META_NAMES, run_reproduction

MAX_STALL_SECONDS = 2
MAX_ATTEMPT_COUNT, MAX_ELECTION_COUNT = 25, 3


def read_log(cluster, node_name):
    return (cluster.directory / "logs" / f"{node_name}.log").read_text()


def find_meta_leader(cluster):
    """Returns the node that has last logged the start of its leadership."""
    return max((match, name) for name in META_NAMES for match in re.findall(r"time=(\S+) level=INFO msg=leading", read_log(cluster, name)))[1]


def pause_node(cluster, node_name, pause_seconds, run_seconds):
    cluster.send_signal(signal.SIGSTOP, node_name)
    time.sleep(pause_seconds)
    cluster.send_signal(signal.SIGCONT, node_name)
    time.sleep(run_seconds)


def measure_stall(connection):
    start_time = time.monotonic()
    connection.run_sql("UPDATE counter SET amount = amount + 1 WHERE id = 1")
    return time.monotonic() - start_time


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE counter (id INT PRIMARY KEY, amount INT)", "INSERT INTO counter VALUES (1, 0)")
    stalls, log_lines = [], []
    for attempt in range(MAX_ATTEMPT_COUNT):
        leader = find_meta_leader(cluster)
        follower = [name for name in META_NAMES if name != leader][attempt % 2]
        cluster.kill_nodes(follower)
        log_length, restart = len(read_log(cluster, follower)), start_thread(cluster.try_restart_nodes, follower)
        if is_control:
            restart.result()
        for _ in range(18):
            pause_node(cluster, leader, random.uniform(0.03, 0.15), 0.0005)
        time.sleep(0.3)
        for _ in range(MAX_ELECTION_COUNT if is_control or not restart.done() else 0):
            if (leader := find_meta_leader(cluster)) == follower:
                break
            pause_node(cluster, leader, 0.6, 0.2)
        stalls.append(round(measure_stall(root), 1))
        restart.result()
        log_lines = re.findall(r"T(\S+) level=INFO msg=(starting|leading|ready)", read_log(cluster, follower)[log_length:])
        if stalls[-1] >= MAX_STALL_SECONDS:
            break
    yield (f"a write takes under {MAX_STALL_SECONDS} s once all meta nodes run again",
           f"stall_seconds={stalls}; the last restarted follower logged {log_lines}", max(stalls) >= MAX_STALL_SECONDS)


run_reproduction(reproduce_bug)
