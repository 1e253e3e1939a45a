"""The survivor runs 23a1ea9f, and has missed the end of a rewrite. After range recover the table is empty. --control upgrades it first."""
# requires: slow 23a1ea9f
import contextlib
import time

from harness import insert_rows, start_thread
from reproduction import META_NAMES, run_reproduction
from upgrades_support import set_row_limit, start_previous_release, upgrade_nodes, use_binary

RELEASE = "RANGEFILL_RELEASED_BINARY"


def reproduce_bug(cluster, is_control):
    root = start_previous_release(cluster, variable_name=RELEASE)
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)")
    insert_rows(root, "t", 3000, str)
    upgrade_nodes(cluster, *META_NAMES)
    set_row_limit(cluster, 300)
    change = start_thread(root.run_sql, "ALTER TABLE t FORCE")
    time.sleep(4)
    cluster.kill_nodes("store-3")
    set_row_limit(cluster, 0)
    change.result()
    time.sleep(3)
    cluster.kill_nodes("store-1", "store-2")
    with contextlib.nullcontext() if is_control else use_binary(cluster, RELEASE):
        cluster.try_restart_nodes("store-3")
    for _ in range(2):
        cluster.run_command("cluster", "add-node", "--role", "store")
    time.sleep(5)  # The dead stores count as alive for 3 s.
    if not is_control:
        process = cluster.try_command("range", "recover", "--accept-loss-of", "store-1,store-2")
        yield "a refusal that names store-3", (process.stdout + process.stderr)[-200:], "store-3; restart them with this binary" not in process.stderr
        cluster.try_restart_nodes("store-3")
        time.sleep(3)
    process = cluster.try_command("range", "recover", "--accept-loss-of", "store-1,store-2")
    yield "a refusal that names the table", (process.stdout + process.stderr)[-200:], "no live store has part of d.t" not in process.stderr


run_reproduction(reproduce_bug)
