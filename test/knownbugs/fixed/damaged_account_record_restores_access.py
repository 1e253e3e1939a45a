"""The records of a DROP USER are zeroed on the only surviving meta node, so recover-meta reverts them. The user must not log in.

With --control, no record is damaged.
"""
# requires: slow
import shutil
import subprocess
import time

from harness import wait_until
from meta_files import get_database_path, list_record_leaves
from reproduction import run_reproduction
from sql_client import LoginError


def list_account_records(path):
    return {key + value for _, records in list_record_leaves(path) for key, value in records if b"sql/account" in value}


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE USER app IDENTIFIED BY 'secret'", "GRANT ALL ON d.* TO app")
    time.sleep(2)
    path = get_database_path(cluster, "meta-1")
    earlier_records = list_account_records(path)
    cluster.open_connection().run_sql("DROP USER app")
    time.sleep(2)
    cluster.stop_nodes()
    contents, later_records = path.read_bytes(), list_account_records(path) - earlier_records
    yield "records of the DROP USER", len(later_records), not earlier_records or not later_records
    for record in [] if is_control else later_records:
        contents = contents.replace(record, bytes(len(record)))
    path.write_bytes(contents)
    for name in ("meta-2", "meta-3"):
        shutil.rmtree(cluster.get_data_directory(name))
    subprocess.run([cluster.binary, "cluster", "recover-meta", "--data-dir", cluster.get_data_directory("meta-1"), "--accept-data-loss"], check=True, capture_output=True)
    process = cluster.try_command("cluster", "start", timeout_seconds=40)
    is_refused = process.returncode != 0 and bool(wait_until(lambda: cluster.try_command("cluster", "accept-old-meta").returncode == 0))
    yield f"is_refused={not is_control}", f"{is_refused=}", is_refused == is_control
    cluster.start_nodes()
    users = cluster.try_sql("SELECT user FROM mysql.user", 30)
    try:
        cluster.open_connection(user="app", password="secret")
        yield "a refused login", f"it succeeded; users: {users}", True
    except LoginError as error:
        yield "a refused login", f"{error}; users: {users}", False


run_reproduction(reproduce_bug)
