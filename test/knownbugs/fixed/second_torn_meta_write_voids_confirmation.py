"""etcd's repair of a torn write truncates its log, which then grows by appends. The next torn write leaves a short file, and confirm-disk is ignored.

No byte is damaged. --control tears only the second write, so that the file is still preallocated.
"""
# requires: slow
import struct
import subprocess

from harness import wait_until
from meta_files import find_log_lines
from reproduction import META_NAMES, run_reproduction

PAGE_BYTES = 4096
STORE_NAMES = ["store-1", "store-2", "store-3"]


def append_torn_record(directory):
    """Writes a record of 8,000 bytes after the last record, up to the first page boundary after its header."""
    with open(max(directory.glob("**/*.wal")), "r+b") as log_file:
        contents, offset = log_file.read(1 << 20), 0
        while offset < len(contents) and (length := struct.unpack_from("<Q", contents, offset)[0]):
            offset += 8 + (length & (1 << 56) - 1) + (length >> 56 & 7)
        frame = struct.pack("<Q", 8000) + b"\x08\x02\x10\x81\x82\x83\x84\x05\x1a\xb5\x3e" + b"x" * 7989
        log_file.seek(offset)
        log_file.write(frame[:24 + PAGE_BYTES - (offset + 24) % PAGE_BYTES])


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", "SELECT SLEEP(2)")
    directory = cluster.get_data_directory("meta-2")
    cluster.cut_power("meta-2")
    if not is_control:
        append_torn_record(directory)
    cluster.try_restart_nodes("meta-2")
    cluster.open_connection().run_sql("CREATE TABLE later (id INT PRIMARY KEY)", "SELECT SLEEP(2)")
    cluster.cut_power(*META_NAMES, *STORE_NAMES)
    append_torn_record(directory)
    file_bytes = max(directory.glob("**/*.wal")).stat().st_size
    names = ["meta-1", "meta-2", "store-1", "store-2"]
    for name in names:
        subprocess.run([cluster.binary, "cluster", "confirm-disk", "--data-dir", cluster.get_data_directory(name)], check=True, capture_output=True)
    cluster.try_restart_nodes(*names)
    wait_until(lambda: cluster.try_sql("SELECT id FROM d.t", timeout_seconds=3).error_code is None, 20)
    rows = cluster.try_sql("SELECT id FROM d.t", timeout_seconds=3)
    yield "the row 1 after confirm-disk", f"{rows} with file_bytes={file_bytes} {find_log_lines(cluster, 'is ignored')[:1]}", str(rows) != "1"


run_reproduction(reproduce_bug)
