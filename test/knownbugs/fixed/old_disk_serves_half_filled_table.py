"""accept-old-disk serves the half-filled keyspace of a rewrite or a restore that ended after the stores' copies were taken.

Rows that were committed before the copies, and that all disks hold, are missing from answers. --control takes the copies after the jobs.
"""
# requires: slow
import time

from backups_support import create_backup, get_backup_url
from harness import insert_rows, require_condition, start_thread
from operator_support import STORE_NAMES, accept_old_disks, copy_directories
from reproduction import run_reproduction
from upgrades_support import set_row_limit

ROW_COUNT = 3000


def finish_jobs(cluster):
    set_row_limit(cluster, 0)
    require_condition(lambda: not cluster.open_connection().run_sql("SELECT 1 FROM rangefill.jobs WHERE state <> 'succeeded'").rows, "only successful jobs")


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE rewritten (id INT PRIMARY KEY, v INT)")
    insert_rows(root, "rewritten", ROW_COUNT, lambda row_id: f"{row_id}, {row_id}")
    create_backup(cluster)
    set_row_limit(cluster, 300)
    start_thread(cluster.try_command, "backup", "restore", "--from", get_backup_url(cluster), "--table", "d.rewritten", "--as", "d.restored")
    start_thread(root.try_statement, "ALTER TABLE rewritten FORCE")
    time.sleep(6)
    if is_control:
        finish_jobs(cluster)
    copy_directories(cluster, STORE_NAMES)
    finish_jobs(cluster)
    time.sleep(4)
    accept_old_disks(cluster)
    for table in ("rewritten", "restored"):
        result = cluster.try_sql(f"SELECT COUNT(*) FROM d.{table}", timeout_seconds=8)
        yield f"{table}: {ROW_COUNT} rows, or no answer", result, result.error_code is None and str(result) != str(ROW_COUNT)
    tables = str(cluster.try_sql("SHOW TABLES FROM d"))
    yield "both tables are kept", tables, tables.count("incomplete_") != (0 if is_control else 2)


run_reproduction(reproduce_bug)
