"""One bit flips in the revision of a released lock's tombstone on the only surviving meta node. recover-meta must accept the damage.

With --control, the bit flips in that record's value.
"""
# requires: slow
import os
import shutil
import subprocess
import time

from meta_files import cycle_named_locks, find_log_lines, flip_bits, get_database_path, list_record_leaves
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", "SELECT GET_LOCK('once', 1)", "SELECT RELEASE_LOCK('once')")
    cycle_named_locks(cluster, 4, 50)
    cluster.stop_nodes()
    path = get_database_path(cluster, "meta-1")
    offset, key, value = next((offset, key, value) for offset, records in list_record_leaves(path) for key, value in records if key[17:] == b"t" and b"once" in value)
    offset = path.read_bytes().index(key + value, offset)
    flip_bits(path, offset + (len(key + value) - 1 if is_control else 5), 1)
    for name in ("meta-2", "meta-3"):
        shutil.rmtree(cluster.get_data_directory(name))
    for attempt in (1, 2):
        subprocess.run([cluster.binary, "cluster", "recover-meta", "--data-dir", cluster.get_data_directory("meta-1"), "--accept-data-loss"], check=True, capture_output=True)
        process = cluster.try_command("cluster", "start", timeout_seconds=30)
        time.sleep(int(os.environ.get("WAIT_SECONDS", "0")) if attempt == 2 else 0)
        actual = str(cluster.try_sql("SELECT * FROM d.t", 15))
        yield f"1 after recovery {attempt}", f"{actual} {process.stderr[-400:]} {find_log_lines(cluster, 'recovery continues|panic')}", actual != "1"
        if actual == "1":
            return
        cluster.stop_nodes()


run_reproduction(reproduce_bug)
