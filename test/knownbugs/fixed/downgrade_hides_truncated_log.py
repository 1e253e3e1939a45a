"""After a downgrade, the previous release accepts a write-ahead log of this release that has lost its end.

Store 3 misses a write. Stores 1 and 2 are killed, and the log of store 2 loses its last frame. Stores 2 and 3 then start
with d859ed1e, without confirm-disk. With --control, the stores are never upgraded, so d859ed1e writes the log too.
"""
# requires: slow d859ed1e

import os
import time

from harness import wait_until
from reproduction import run_reproduction
from upgrades_support import start_previous_release, upgrade_nodes, use_binary

RELEASE_VARIABLE = "RANGEFILL_VERSION_7_BINARY"
MARKER = b"acknowledged-before-the-downgrade"
FRAME_ALIGNMENT = 4096


def truncate_log(store_directory):
    """Truncates the log file that holds MARKER before the first frame with it."""
    for path in store_directory.rglob("*"):
        if path.is_file() and path.name.isdigit() and (offset := path.read_bytes().find(MARKER)) >= 0:
            os.truncate(path, offset - offset % FRAME_ALIGNMENT)
            return
    raise RuntimeError(f"expected a log file with MARKER in {store_directory.name}")


def reproduce_bug(cluster, is_control):
    root = start_previous_release(cluster, variable_name=RELEASE_VARIABLE)
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(50))")
    if not is_control:
        upgrade_nodes(cluster, "store-1", "store-2", "store-3")
    with use_binary(cluster, RELEASE_VARIABLE):
        root.run_sql("INSERT INTO t VALUES (1, 'first')")
        cluster.run_command("range", "check")
        cluster.kill_nodes("store-3")
        root.run_sql("INSERT INTO t VALUES (2, 'second')")
        time.sleep(4)
        root.run_sql("INSERT INTO t VALUES (3, 'third')", f"INSERT INTO t VALUES (4, '{MARKER.decode()}')")
        cluster.kill_nodes("store-1", "store-2")
        truncate_log(cluster.get_data_directory("store-2"))
        cluster.try_restart_nodes("store-2", "store-3")
        early_ids = cluster.try_sql("SELECT id FROM d.t", 10)
        cluster.try_restart_nodes("store-1")
        wait_until(lambda: cluster.try_sql("SELECT id FROM d.t").error_code is None, 60)
        late_ids = cluster.try_sql("SELECT id FROM d.t")
    yield "without store 1: ids 1 to 4, or no answer", early_ids, early_ids.error_code is None and str(early_ids) != "1 | 2 | 3 | 4"
    yield "after store 1 has returned: ids 1 to 4", late_ids, str(late_ids) != "1 | 2 | 3 | 4"


run_reproduction(reproduce_bug)
