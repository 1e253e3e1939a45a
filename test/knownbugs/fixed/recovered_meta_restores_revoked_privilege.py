"""Three bits flip in the current record of an account on the only surviving meta node, after a REVOKE. Its previous version must grant nothing.

With --control, the bits flip in the range id counter.
"""
# requires: slow
import shutil
import subprocess
import time

from access_support import PASSWORD, create_account
from harness import require_condition, start_thread
from meta_files import find_log_lines, flip_bits, get_database_path, list_record_leaves
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    create_account(cluster, root, "SELECT ON d.*")
    root.run_sql("REVOKE SELECT ON d.* FROM tenant")
    time.sleep(3)
    cluster.stop_nodes()
    path = get_database_path(cluster, "meta-1")
    contents, text = path.read_bytes(), b"counters/range" if is_control else b"tenant"
    offsets = [contents.index(revision + value, offset) + len(revision + value) - 1 for offset, records in list_record_leaves(path) for revision, value in records if text in value]
    flip_bits(path, offsets[-1], 7)
    for name in ("meta-2", "meta-3"):
        shutil.rmtree(cluster.get_data_directory(name))
    subprocess.run([cluster.binary, "cluster", "recover-meta", "--data-dir", cluster.get_data_directory("meta-1"), "--accept-data-loss"], check=True, capture_output=True)
    start = start_thread(cluster.start_nodes)
    require_condition(lambda: len(find_log_lines(cluster, "store is refused")) >= 3 or start.done(), "three refused stores, or a ready cluster", 45)
    result = cluster.try_sql("SELECT id FROM d.t", 3, user="tenant", password=PASSWORD)
    yield "no row before accept-old-meta", result, result.error_code is None
    cluster.run_command("cluster", "accept-old-meta")
    start.result()
    grants = str(cluster.try_sql("SHOW GRANTS FOR tenant"))
    result = cluster.try_sql("SELECT id FROM d.t", user="tenant", password=PASSWORD)
    yield f"no row after it, with {grants=}", result, result.error_code is None


run_reproduction(reproduce_bug)
