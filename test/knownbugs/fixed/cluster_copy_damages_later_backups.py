"""A stopped cluster is copied during a backup. That backup and an incremental one then succeed. Starting the copy must not damage them.

With --control, the first backup has finished before the copy.
"""

import shutil
import subprocess

from harness import insert_rows, require_condition, start_thread
from reproduction import run_reproduction
from upgrades_support import set_row_limit, wait_for_progress


def wait_for_jobs(cluster):
    set_row_limit(cluster, 0)
    require_condition(lambda: cluster.try_sql("SELECT 1 FROM rangefill.jobs WHERE state NOT IN ('succeeded', 'rolled_back')").rows == [], "no unfinished job")


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    connection.run_sql("CREATE TABLE t (id INT PRIMARY KEY, amount INT)")
    insert_rows(connection, "t", 20000, lambda row_id: f"{row_id}, {row_id}")
    backup_url, copy_directory = f"file://{cluster.temporary_directory}/backups", cluster.temporary_directory / "copy"
    set_row_limit(cluster, 1000)
    start_thread(cluster.try_command, "backup", "create", "--to", backup_url)
    wait_for_progress(cluster, "backup")
    if is_control:
        wait_for_jobs(cluster)
    cluster.stop_nodes()
    subprocess.run(["cp", "-a", cluster.directory, copy_directory], check=True)
    cluster.start_nodes()
    wait_for_jobs(cluster)
    cluster.open_connection().run_sql("UPDATE t SET amount = 0 WHERE id = 1")
    cluster.run_command("backup", "create", "--to", backup_url, "--incremental")
    def verify_backup():
        return subprocess.run([cluster.binary, "backup", "verify", "--from", backup_url], capture_output=True, text=True)
    if (verification := verify_backup()).returncode != 0:
        raise RuntimeError(f"the newest backup is invalid before the recovery: {verification.stderr}")
    cluster.stop_nodes()
    shutil.rmtree(cluster.directory)
    copy_directory.rename(cluster.directory)
    cluster.start_nodes()
    wait_for_jobs(cluster)
    verification = verify_backup()
    yield "the newest backup still passes `backup verify`", f"exit status {verification.returncode}: {verification.stderr.strip()[-80:]}", verification.returncode != 0


run_reproduction(reproduce_bug)
