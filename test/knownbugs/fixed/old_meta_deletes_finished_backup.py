"""The meta nodes are copied while a backup runs, and the backup then succeeds. accept-old-meta must not damage that backup.

With --control, the copy is taken before the backup starts.
"""

import subprocess

from harness import insert_rows, start_thread
from reproduction import run_reproduction
from upgrades_support import accept_old_meta, set_row_limit, wait_for_progress


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    connection.run_sql("CREATE TABLE t (id INT PRIMARY KEY, amount INT)")
    insert_rows(connection, "t", 20000, lambda row_id: f"{row_id}, {row_id}")
    backup_directory = cluster.temporary_directory / "backups"
    if is_control:
        cluster.copy_meta_directories()
    set_row_limit(cluster, 1000)
    backup = start_thread(cluster.run_command, "backup", "create", "--to", f"file://{backup_directory}")
    wait_for_progress(cluster, "backup")
    if not is_control:
        cluster.copy_meta_directories()
    set_row_limit(cluster, 0)
    backup.result()
    connection.run_sql("CREATE TABLE later (id INT PRIMARY KEY)")
    def verify_backup():
        return subprocess.run([cluster.binary, "backup", "verify", "--from", f"file://{backup_directory}"], capture_output=True, text=True)
    if (verification := verify_backup()).returncode != 0:
        raise RuntimeError(f"the backup is invalid before the recovery: {verification.stderr}")
    file_count = sum(path.is_file() for path in backup_directory.rglob("*"))
    accept_old_meta(cluster)
    verification = verify_backup()
    remaining_count = sum(path.is_file() for path in backup_directory.rglob("*"))
    yield ("`backup verify` still passes", f"exit status {verification.returncode} with {remaining_count} of {file_count} files: {verification.stderr.strip()[-200:]}",
           verification.returncode != 0)


run_reproduction(reproduce_bug)
