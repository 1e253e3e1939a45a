"""Two clusters back up to one URL. An incremental backup that starts during the other's full one does not survive the documented cleanup.

The second case has a backup with a later name, as a cluster whose clock is ahead writes it: a new full backup must still be the newest.
--control starts the incremental backup after the full one has finished, and renames nothing.
"""
import json
import shutil
import subprocess

from backups_support import get_backup_url
from harness import insert_rows, require_condition, start_thread
from reproduction import FaultCluster, run_reproduction

ROW_COUNT = 1000


def check_shared_url(cluster, other_cluster, is_control):
    url, directory = get_backup_url(cluster), cluster.temporary_directory / "backups"

    def create_backup(source, *flags):
        return json.loads(source.run_command("backup", "create", "--json", "--to", url, *flags))["name"]

    def list_backups():
        return json.loads(subprocess.check_output([cluster.binary, "backup", "list", "--json", "--from", url]))

    root, other_root = cluster.start_with_database(), other_cluster.start_with_database()
    for connection in (root, other_root):
        connection.run_sql("CREATE TABLE orders (id INT PRIMARY KEY, note VARCHAR(40))")
        insert_rows(connection, "orders", ROW_COUNT, lambda row_id: f"{row_id}, MD5({row_id})")
    create_backup(cluster)
    other_root.run_sql("SET GLOBAL index_build_max_rows_per_second = 10")
    full_backup = start_thread(create_backup, other_cluster)
    require_condition(lambda: sum(path.is_dir() for path in directory.iterdir()) == 2, "the directory of the second full backup")
    if not is_control:
        create_backup(cluster, "--incremental")
    other_root.run_sql("SET GLOBAL index_build_max_rows_per_second = 0")
    full_name = full_backup.result()
    if is_control:
        create_backup(cluster, "--incremental")
    for name in [summary["name"] for summary in list_backups() if summary["name"] < full_name]:
        (directory / f"{name}.manifest").unlink()
        shutil.rmtree(directory / name, ignore_errors=True)
    restore = cluster.try_command("backup", "restore", "--from", url, "--table", "d.orders", "--as", "d.restored")
    yield (f"the newest backup restores {ROW_COUNT} rows after the documented cleanup", f"exit status {restore.returncode} {restore.stderr.strip()[-150:]}",
           str(root.try_statement("SELECT COUNT(*) FROM restored")) != str(ROW_COUNT))

    if not is_control:
        shutil.copy(directory / f"{full_name}.manifest", directory / f"2099{full_name[4:]}.manifest")
    name, names = create_backup(cluster), [summary["name"] for summary in list_backups()]
    yield f"the newest backup is {name}", f"{names}", names[-1] != name
    markers = [path.name for path in directory.glob("*.started")]
    yield "no marker remains", f"{markers}", bool(markers)


def reproduce_bug(cluster, is_control):
    other_cluster = FaultCluster(cluster.binary, cluster.temporary_directory / "other")
    try:
        yield from check_shared_url(cluster, other_cluster, is_control)
    finally:
        other_cluster.remove_cluster()


run_reproduction(reproduce_bug)
