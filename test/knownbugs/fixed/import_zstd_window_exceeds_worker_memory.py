"""The reader of a zstd file allocates its window outside --memory-bytes. The small files declare 512 MiB, as `zstd --long=29` does; --control declares 2 MiB.

Windows of 8 and 128 MiB must be imported within the same memory.
"""
import os

from access_support import read_peak_mebibytes
from reproduction import run_reproduction

MEMORY_MEBIBYTES = 256
FILE_COUNT = 32
ROWS_PER_FILE = 5000


def encode_frame(data, window_log):
    """Returns a zstd frame (RFC 8878) with one raw block of at most 128 KiB. Like a frame from a pipe, it has no content size."""
    return b"\x28\xb5\x2f\xfd\x00" + bytes([(window_log - 10) << 3]) + (len(data) << 3 | 1).to_bytes(3, "little") + data


def reproduce_bug(cluster, is_control):
    os.environ["RANGEFILL_MEMORY_BYTES"] = f"{MEMORY_MEBIBYTES}MiB"
    root = cluster.start_with_database()
    for window_log in (21,) if is_control else (29, 23, 27):
        root.run_sql(f"CREATE TABLE t{window_log} (id INT PRIMARY KEY, note TEXT)")
        directory = cluster.temporary_directory / f"input{window_log}"
        directory.mkdir()
        for index in range(FILE_COUNT):
            rows = b"".join(b"%d,text\n" % (index * ROWS_PER_FILE + offset) for offset in range(ROWS_PER_FILE))
            (directory / f"{index}.csv.zst").write_bytes(encode_frame(b"id,note\n" + rows, window_log))
        process = cluster.try_command("import", "--table", f"d.t{window_log}", f"file://{directory}/")
        peak_mebibytes, expected_status = read_peak_mebibytes(cluster, "worker-1"), int(window_log > 27)
        yield (f"window_log={window_log}: exit status {expected_status}, and the worker's peak is at most twice its budget of {MEMORY_MEBIBYTES} MiB",
               f"exit status {process.returncode}, peak {peak_mebibytes} MiB",
               process.returncode != expected_status or peak_mebibytes is None or peak_mebibytes > 2 * MEMORY_MEBIBYTES)


run_reproduction(reproduce_bug)
