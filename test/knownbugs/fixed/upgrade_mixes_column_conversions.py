"""23a1ea9f and this release convert some values differently in ALTER TABLE, so a rewrite that spans an upgrade publishes wrong rows and indexes.

--control runs BINARY from the start.
"""
# requires: slow 23a1ea9f
import contextlib
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction
from upgrades_support import set_row_limit, start_previous_release, upgrade_stopped_cluster, use_binary, wait_for_progress

RELEASE_VARIABLE = "RANGEFILL_RELEASED_BINARY"
ROW_COUNT = 1000


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database() if is_control else start_previous_release(cluster, variable_name=RELEASE_VARIABLE)
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, x DOUBLE(10,2), KEY k (x))")
    insert_rows(root, "t", ROW_COUNT, lambda row_id: f"{row_id}, {row_id}.5")
    set_row_limit(cluster, 200)
    start_thread(cluster.open_connection().try_statement, "ALTER TABLE t MODIFY x VARCHAR(20)")
    wait_for_progress(cluster, "table_change")
    job_id = str(cluster.try_sql("SELECT MAX(id) FROM rangefill.jobs"))
    with contextlib.nullcontext() if is_control else use_binary(cluster, RELEASE_VARIABLE):
        cluster.run_command("job", "pause", job_id)
    time.sleep(1)
    upgrade_stopped_cluster(cluster, RELEASE_VARIABLE).run_sql("DELETE FROM t WHERE id % 2 = 0")
    set_row_limit(cluster, 0)
    cluster.run_command("job", "resume", job_id)
    cluster.try_command("job", "watch", job_id)
    counts = {hint: str(cluster.try_sql(f"SELECT COUNT(x) FROM d.t {hint} INDEX (k)")) for hint in ("IGNORE", "FORCE")}
    yield f"{ROW_COUNT // 2} rows and entries", counts, set(counts.values()) != {str(ROW_COUNT // 2)}


run_reproduction(reproduce_bug)
