"""recover-meta forgets an acknowledged cancellation whose rollback the stores have executed. The import or restore then continues on deleted keyspaces.

One import is scanning, one waits for a table lock before its publication, and a restore is loading. The stores must refuse the survivor, whose acceptance ends the jobs.
--control does not pause the survivor.
"""
# requires: slow
import signal
import time

from backups_support import create_backup, get_backup_url
from harness import require_condition, start_thread
from operator_support import SurvivorRefusedError, recover_meta, select_survivor
from reproduction import run_reproduction
from upgrades_support import set_row_limit

ROW_COUNT = 2000
UNFINISHED_JOBS = "SELECT id FROM rangefill.jobs WHERE state NOT IN ('succeeded', 'rolled_back') ORDER BY id"


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    path = cluster.temporary_directory / "rows.csv"
    path.write_text("id,v\n" + "".join(f"{row_id},{row_id}\n" for row_id in range(ROW_COUNT)))
    root.run_sql(*(f"CREATE TABLE {table} (id INT PRIMARY KEY, v INT)" for table in ("source", "locked", "scanning")))
    cluster.run_command("import", "--table", "d.source", str(path))
    create_backup(cluster)
    lock_holder = cluster.open_connection()
    lock_holder.run_sql("LOCK TABLES locked READ")
    start_thread(cluster.try_command, "import", "--table", "d.locked", str(path))
    time.sleep(1.5)
    set_row_limit(cluster, 200)
    start_thread(cluster.try_command, "import", "--table", "d.scanning", str(path))
    start_thread(cluster.try_command, "backup", "restore", "--from", get_backup_url(cluster), "--table", "d.source", "--as", "d.restored")
    survivor_name = select_survivor(cluster, is_paused=False)
    job_ids = [row[0] for row in root.run_sql(UNFINISHED_JOBS).rows]
    if not is_control:
        cluster.send_signal(signal.SIGSTOP, survivor_name)
    for cancellation in [start_thread(cluster.run_command, "job", "cancel", job_id) for job_id in job_ids]:
        cancellation.result()
    require_condition(lambda: not root.run_sql(UNFINISHED_JOBS).rows, "finished rollbacks")
    time.sleep(0.1)  # The stores delete the keyspaces.
    try:
        recover_meta(cluster, survivor_name)
    except SurvivorRefusedError:
        require_condition(lambda: cluster.try_command("cluster", "accept-old-meta").returncode == 0, "exit status 0 of accept-old-meta")
    # The gateway restarts by itself.
    require_condition(lambda: cluster.try_sql("SET GLOBAL index_build_max_rows_per_second = 0").error_code is None, "a serving gateway")
    time.sleep(25)
    for job_id in job_ids:
        job = str(cluster.try_sql(f"SELECT state, kind, table_name, phase FROM rangefill.jobs WHERE id = {job_id}"))
        yield f"job {job_id} stays rolled back", job, not job.startswith("rolled_back")
    for table in ("locked", "scanning"):
        row_count = str(cluster.try_sql(f"SELECT COUNT(*) FROM d.{table}", timeout_seconds=5))
        yield f"{table} is readable and empty", row_count, row_count != "0"


run_reproduction(reproduce_bug)
