"""Three bits flip in the current definitions of two tables on the only surviving meta node, after a RENAME TABLE and a DROP INDEX.
After accept-old-meta, no name may be listed twice, and a DELETE must return.

With --control, the bits flip in the range id counter.
"""
# requires: slow
import shutil
import subprocess
import time

from harness import require_condition, start_thread
from meta_files import find_log_lines, flip_bits, get_database_path, list_record_leaves
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql(
        "CREATE TABLE t (id INT PRIMARY KEY)", "RENAME TABLE t TO t_old", "CREATE TABLE u (id INT PRIMARY KEY, v INT, KEY i (v))",
        "INSERT INTO u VALUES (1, 1)", "DROP INDEX i ON u", "CREATE TABLE t (id INT PRIMARY KEY)")
    time.sleep(3)
    cluster.stop_nodes()
    path, offsets_by_key = get_database_path(cluster, "meta-1"), {}
    contents = path.read_bytes()
    for offset, records in list_record_leaves(path):
        for revision, value in records:
            if (key := value[7:7 + value[6]]).startswith(b"counters/range" if is_control else b"catalog/tables/"):
                offsets_by_key[key] = contents.index(revision + value, offset) + len(revision + value) - 1
    for key in sorted(offsets_by_key)[:2]:
        flip_bits(path, offsets_by_key[key], 7)
    for name in ("meta-2", "meta-3"):
        shutil.rmtree(cluster.get_data_directory(name))
    subprocess.run([cluster.binary, "cluster", "recover-meta", "--data-dir", cluster.get_data_directory("meta-1"), "--accept-data-loss"], check=True, capture_output=True)
    start = start_thread(cluster.start_nodes)
    require_condition(lambda: len(find_log_lines(cluster, "store is refused")) >= 3, "three refused stores", 45)
    cluster.run_command("cluster", "accept-old-meta")
    start.result()
    names = [row[0] for row in cluster.try_sql("SHOW TABLES FROM d").rows]
    yield "one table named t", names, names.count("t") != 1
    result = cluster.try_sql("DELETE FROM d.u WHERE id = 1", 15)
    yield "OK or error 1146", result, str(result) != "OK" and result.error_code != 1146


run_reproduction(reproduce_bug)
