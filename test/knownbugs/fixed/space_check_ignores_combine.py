"""The space check omits the second set of runs that a combine phase writes. A build on stores with 1.1 times the estimated space is accepted and stays paused.

With --control, the build has no combine phase.
"""
# requires: slow root unshare

import json
import os

from reproduction import run_reproduction, set_free_bytes

RESERVE_BYTES = 256 << 20


def reproduce_bug(cluster, is_control):
    os.environ.update(GOMAXPROCS="2", RANGEFILL_CHECKPOINT_ROWS="5000", RANGEFILL_MERGE_WIDTH="0" if is_control else "8")
    mount_points = cluster.mount_store_disks(1024)
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id BIGINT PRIMARY KEY, token VARBINARY(200) NOT NULL)")
    path = cluster.temporary_directory / "rows.csv"
    path.write_text("id,token\n" + "".join(f"{row_id},{os.urandom(100).hex()}\n" for row_id in range(400_000)))
    cluster.run_command("import", "--table", "d.t", str(path))
    estimate = json.loads(cluster.run_command("index", "estimate", "--json", "d.t", "token"))
    for mount_point in mount_points:
        set_free_bytes(mount_point, RESERVE_BYTES + int(1.1 * estimate["required_bytes"] / 3))
    result = root.try_statement("CREATE INDEX by_token ON t (token)")
    yield "OK or a refusal within 150 s", f"{result}; {cluster.run_command('job', 'list')}", result.error_code is not None and not result.is_sql_error()


run_reproduction(reproduce_bug, "--mount")
