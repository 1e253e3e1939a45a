"""One flipped bit in a record length of etcd's log makes recover-meta "correct" an intact applied index, and apply old entries again.

--control flips no bit.
"""
# requires: slow
import struct
import time

from meta_files import find_log_lines
from operator_support import SurvivorRefusedError, recover_meta, select_survivor
from reproduction import META_NAMES, run_reproduction

ENTRY_TYPE = 2
MARKER = "damage_follows_this_record"
QUERIES = ["SHOW DATABASES LIKE 'dropped%'", "SHOW TABLES FROM d", "SELECT user FROM mysql.user WHERE user LIKE 'dropped%'", "SELECT @@GLOBAL.index_build_max_rows_per_second", "SELECT * FROM d.kept"]


def read_log(directory):
    path = max(directory.glob("**/*.wal"))
    with open(path, "rb") as log_file:
        return path, log_file.read(1 << 20)


def list_record_offsets(directory, record_type):
    contents, offset, offsets = read_log(directory)[1], 0, []
    while length := struct.unpack_from("<Q", contents, offset)[0]:
        if contents[offset + 9] == record_type:
            offsets.append(offset)
        offset += 8 + (length & (1 << 56) - 1) + (length >> 56 & 7)
    return offsets


def flip_length_bit(directory):
    """Damages the length of the second entry after the first one with MARKER."""
    path, contents = read_log(directory)
    offset = [offset for offset in list_record_offsets(directory, ENTRY_TYPE) if offset > contents.index(MARKER.encode())][1]
    with open(path, "r+b") as log_file:
        log_file.seek(offset + 4)
        log_file.write(bytes([contents[offset + 4] ^ 1]))


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    survivor_name = select_survivor(cluster, is_paused=False)
    directory = cluster.get_data_directory(survivor_name)

    def advance_applied_index(min_index):
        while len(list_record_offsets(directory, ENTRY_TYPE)) < min_index:
            root.run_sql("CREATE DATABASE padding", "DROP DATABASE padding")
    advance_applied_index(200)
    root.run_sql("CREATE DATABASE dropped_database", "CREATE USER dropped_user IDENTIFIED BY 'secret'", "CREATE TABLE dropped_table (id INT PRIMARY KEY)", "CREATE VIEW dropped_view AS SELECT 1",
                 "SET GLOBAL index_build_max_rows_per_second = 111", f"CREATE DATABASE {MARKER}")
    root.run_sql("DROP DATABASE dropped_database", "DROP USER dropped_user", "DROP TABLE dropped_table", "DROP VIEW dropped_view", "SET GLOBAL index_build_max_rows_per_second = 222",
                 "CREATE TABLE kept (id INT PRIMARY KEY)", "INSERT INTO kept VALUES (1)")
    advance_applied_index(512)  # Only the highest bit of the applied index then exceeds the count of lost entries.
    expected_results = [str(cluster.try_sql(query)) for query in QUERIES]
    time.sleep(1.3)
    cluster.kill_nodes(*META_NAMES)
    if not is_control:
        flip_length_bit(directory)
    try:
        recover_meta(cluster, survivor_name)
        is_served = True
    except SurvivorRefusedError:
        is_served = False
    corrections = find_log_lines(cluster, "corrects a damaged applied index")
    yield "no correction of the intact applied index", corrections, bool(corrections)
    if not is_served:
        return
    for query, expected in zip(QUERIES, expected_results, strict=True):
        result = cluster.try_sql(query, timeout_seconds=8)
        yield f"{query}: {expected}", result, str(result) != expected


run_reproduction(reproduce_bug)
