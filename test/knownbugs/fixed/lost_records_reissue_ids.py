"""All records of the counters, the timestamp bound, a keyspace and a store are zeroed on the only surviving meta node.
The stores must refuse it until accept-old-meta, and no id may be issued again afterwards.

With --control, no record is damaged, and the stores must accept the survivor.
"""
# requires: slow
import re
import shutil
import subprocess
import time

from harness import wait_until
from meta_files import get_database_path, list_record_leaves
from reproduction import run_reproduction

LOST_KEY_PATTERN = rb"counters/|sql/sequences/|meta/timestamp-high-water-mark|keyspaces/|meta/initial-keyspaces|meta/stores/0+2"


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql(
        "CREATE TABLE t (v INT)", "INSERT INTO t VALUES (1), (2)", "CREATE TABLE a (id INT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO a VALUES (), ()")
    time.sleep(2)
    cluster.stop_nodes()
    path = get_database_path(cluster, "meta-1")
    contents = path.read_bytes()
    for _, records in list_record_leaves(path):
        for key, value in records:
            if not is_control and re.search(LOST_KEY_PATTERN, value):
                contents = contents.replace(key + value, bytes(len(key + value)))
    path.write_bytes(contents)
    for name in ("meta-2", "meta-3"):
        shutil.rmtree(cluster.get_data_directory(name))
    subprocess.run([cluster.binary, "cluster", "recover-meta", "--data-dir", cluster.get_data_directory("meta-1"), "--accept-data-loss"], check=True, capture_output=True)
    process = cluster.try_command("cluster", "start", timeout_seconds=40)
    is_refused = process.returncode != 0 and bool(wait_until(lambda: cluster.try_command("cluster", "accept-old-meta").returncode == 0))
    yield f"is_refused={not is_control}", f"{is_refused=} {process.stderr[-400:]}", is_refused == is_control
    cluster.start_nodes()
    for statement, expected in (
        ("INSERT INTO d.t VALUES (3)", "OK"), ("INSERT INTO d.a VALUES ()", "OK"), ("CREATE TABLE d.u LIKE d.t", "OK"), ("INSERT INTO d.u VALUES (4)", "OK"),
        ("SELECT v FROM d.u", "4"), ("DROP TABLE d.u", "OK"), ("SELECT v FROM d.t ORDER BY v", "1 | 2 | 3"), ("SELECT COUNT(*) FROM d.a", "3"),
    ):
        actual = str(cluster.try_sql(statement, 30))
        yield f"{expected} for {statement}", actual, actual != expected


run_reproduction(reproduce_bug)
