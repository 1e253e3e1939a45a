"""One bit flips in the value length of a replaced lease renewal on the only surviving meta node. recover-meta must drop that record.

With --control, the bit flips in that record's revision.
"""
# requires: slow
import shutil
import struct
import subprocess

from meta_files import cycle_named_locks, find_log_lines, flip_bits, get_database_path, list_record_leaves
from reproduction import run_reproduction

PAGE_HEADER_BYTES, ELEMENT_BYTES = 16, 16


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cycle_named_locks(cluster, 1, 20)
    cluster.kill_nodes(*[name for name in cluster.list_node_names() if not name.startswith("meta")])
    cluster.stop_nodes()
    path = get_database_path(cluster, "meta-1")
    element_offset = next(offset + PAGE_HEADER_BYTES + ELEMENT_BYTES * index
                          for offset, records in list_record_leaves(path) for index, (_, value) in enumerate(records) if b"lease-renewals/" in value)
    key_offset = element_offset + struct.unpack_from("<I", path.read_bytes(), element_offset + 4)[0]
    flip_bits(path, key_offset + 5 if is_control else element_offset + ELEMENT_BYTES - 1, 4)
    for name in ("meta-2", "meta-3"):
        shutil.rmtree(cluster.get_data_directory(name))
    subprocess.run([cluster.binary, "cluster", "recover-meta", "--data-dir", cluster.get_data_directory("meta-1"), "--accept-data-loss"], check=True, capture_output=True)
    cluster.try_command("cluster", "start", timeout_seconds=40)
    actual = str(cluster.try_sql("SELECT * FROM d.t", 15))
    yield "1", f"{actual} {find_log_lines(cluster, 'recovery continues|panic|FATAL')}", actual != "1"


run_reproduction(reproduce_bug)
