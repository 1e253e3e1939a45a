"""After a power failure with one machine absent, confirm-disk no longer ends the wait if one meta node's last, unacknowledged write is torn.

No byte is damaged. --control tears no write.
"""
import struct
import subprocess

from harness import wait_until
from meta_files import find_log_lines
from reproduction import META_NAMES, run_reproduction

SECTOR_BYTES = 512


def append_torn_record(directory):
    """Writes the first sector of a record of 1,600 bytes after the last record. The other sectors keep their zeros."""
    with open(max(directory.glob("**/*.wal")), "r+b") as log_file:
        contents, offset = log_file.read(1 << 20), 0
        while length := struct.unpack_from("<Q", contents, offset)[0]:
            offset += 8 + (length & (1 << 56) - 1) + (length >> 56 & 7)
        frame = struct.pack("<Q", 1600) + b"\x08\x02\x10\x81\x82\x83\x84\x05\x1a\xb5\x0c" + b"x" * 1589
        log_file.seek(offset)
        log_file.write(frame[:SECTOR_BYTES - offset % SECTOR_BYTES])


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", "SELECT SLEEP(2)")
    cluster.cut_power(*META_NAMES, "store-1", "store-2", "store-3")
    if not is_control:
        append_torn_record(cluster.get_data_directory("meta-2"))
    names = ["meta-1", "meta-2", "store-1", "store-2"]
    for name in names:
        subprocess.run([cluster.binary, "cluster", "confirm-disk", "--data-dir", cluster.get_data_directory(name)], check=True, capture_output=True)
    cluster.try_restart_nodes(*names)
    wait_until(lambda: cluster.try_sql("SELECT id FROM d.t", timeout_seconds=3).error_code is None, 60)
    rows = cluster.try_sql("SELECT id FROM d.t", timeout_seconds=3)
    yield "the row 1 after confirm-disk", f"{rows} {find_log_lines(cluster, 'is ignored')[:1]}", str(rows) != "1"


run_reproduction(reproduce_bug)
