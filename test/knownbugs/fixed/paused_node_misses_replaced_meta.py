"""A gateway that is paused while all meta nodes are replaced never finds their new addresses.

With --control, the gateway keeps running.
"""
# requires: slow

import signal

from harness import wait_until
from reproduction import META_NAMES, run_reproduction


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY)")
    if not is_control:
        cluster.send_signal(signal.SIGSTOP, "gateway-1")
    for name in META_NAMES:
        cluster.run_command("cluster", "remove-node", name)
        cluster.run_command("cluster", "add-node", "--role", "meta")
    cluster.send_signal(signal.SIGCONT, "gateway-1")
    is_written = wait_until(lambda: cluster.try_sql("REPLACE INTO d.t VALUES (1)").error_code is None, 60)
    yield "a write within 60 s", f"is_written={is_written}", not is_written


run_reproduction(reproduce_bug)
