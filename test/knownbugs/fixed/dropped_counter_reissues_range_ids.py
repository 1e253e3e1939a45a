"""One bit makes the range id counter undecodable on the only surviving meta node, and recover-meta drops that record.
A new table must accept writes, and an intact table must outlast the new one's DROP and a restart.

With --control, the bit flips in that record's revision, which the recovery repairs.
"""
# requires: slow
import os
import shutil
import subprocess
import time

from meta_files import find_log_lines, flip_bits, get_database_path, list_record_leaves
from reproduction import run_reproduction

RECORD_KEY = b"counters/range"


def reproduce_bug(cluster, is_control):
    cluster.start_with_database("--stores", os.environ.get("STORE_COUNT", "3")).run_sql("CREATE TABLE t (v INT)", "INSERT INTO t VALUES (1), (2)")
    time.sleep(2)
    cluster.kill_nodes(*[name for name in cluster.list_node_names() if not name.startswith("meta")])
    cluster.stop_nodes()
    path = get_database_path(cluster, "meta-1")
    offset, key, value = [(offset, key, value) for offset, records in list_record_leaves(path) for key, value in records if RECORD_KEY in value][-1]
    offset = path.read_bytes().index(key + value, offset)
    key_offset = value.index(RECORD_KEY)
    # The byte after the key is the tag of create_revision. Its wire type becomes 4, the end of a group.
    flip_bits(path, offset + (5 if is_control else len(key) + key_offset + value[key_offset - 1]), 4)
    for name in ("meta-2", "meta-3"):
        shutil.rmtree(cluster.get_data_directory(name))
    subprocess.run([cluster.binary, "cluster", "recover-meta", "--data-dir", cluster.get_data_directory("meta-1"), "--accept-data-loss"], check=True, capture_output=True)
    process = cluster.try_command("cluster", "start", timeout_seconds=40)
    print(process.stderr[-300:], *find_log_lines(cluster, "is_dropped|panic|unmarshal"), sep="\n")
    process.check_returncode()

    def check_statement(statement, expected, timeout_seconds=10):
        actual = str(cluster.try_sql(statement, timeout_seconds))
        print(statement, cluster.try_command("range", "list", timeout_seconds=5).stdout, sep="\n")
        return f"{expected} for {statement}", actual, actual != expected
    yield check_statement("CREATE TABLE d.u LIKE d.t", "OK")
    yield check_statement("INSERT INTO d.u VALUES (3)", "OK")
    yield check_statement("DROP TABLE d.u", "OK")
    time.sleep(8)
    cluster.stop_nodes()
    cluster.start_nodes()
    yield check_statement("SELECT v FROM d.t ORDER BY v", "1 | 2", 30)


run_reproduction(reproduce_bug)
