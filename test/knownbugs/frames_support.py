"""Damages the last frame of a write-ahead log after a power failure, and confirms the disk."""
import subprocess
import time

from harness import wait_until

MARKER = b"acknowledged-before-the-power-failure"
FRAME_ALIGNMENT, FRAME_HEADER_BYTES = 4096, 20
EXPECTED_IDS = "1 | 2 | 3 | 4"


def find_marker_offsets(store_directory):
    """Returns the path of the log file that holds MARKER, and the offset of MARKER in each copy of the file's last frame."""
    for path in store_directory.rglob("*"):
        if path.is_file() and path.name.isdigit() and MARKER in (data := path.read_bytes()):
            header = int(path.name).to_bytes(8, "big")
            offsets = [offset for offset in range(0, len(data), FRAME_ALIGNMENT) if data.startswith(header, offset)][-2:]
            frames = [data[offset:offset + FRAME_HEADER_BYTES + int.from_bytes(data[offset + 8:offset + 16], "big")] for offset in offsets]
            if len(frames) == 2 and frames[0] == frames[1] and MARKER in frames[0]:
                return path, [offset + frames[0].index(MARKER) for offset in offsets]
    raise RuntimeError(f"expected the last INSERT in both copies of the last frame under {store_directory}")


def damage_last_frame(cluster, is_control, damage_copy):
    """Calls damage_copy(log_file, marker_offset) for each copy of the frame, or for the first if is_control, and yields the outcomes."""
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(50))", "INSERT INTO t VALUES (1, 'first')")
    cluster.run_command("range", "check")
    cluster.cut_power("store-3")
    root.run_sql("INSERT INTO t VALUES (2, 'second')")
    time.sleep(4)
    root.run_sql("INSERT INTO t VALUES (3, 'third')", f"INSERT INTO t VALUES (4, '{MARKER.decode()}')")
    cluster.cut_power("store-1", "store-2")
    path, offsets = find_marker_offsets(cluster.get_data_directory("store-2"))
    with open(path, "r+b") as log_file:
        for offset in offsets[:1] if is_control else offsets:
            damage_copy(log_file, offset)
    for name in ("store-2", "store-3"):
        subprocess.run([cluster.binary, "cluster", "confirm-disk", "--data-dir", cluster.get_data_directory(name)], stdout=subprocess.DEVNULL, check=is_control)
    cluster.try_restart_nodes("store-2", "store-3")
    early_ids = cluster.try_sql("SELECT id FROM d.t", 20)
    cluster.try_restart_nodes("store-1")
    wait_until(lambda: cluster.try_sql("SELECT id FROM d.t").error_code is None, 60)
    late_ids = cluster.try_sql("SELECT id FROM d.t")
    yield "without store 1: ids 1 to 4, or no answer", early_ids, early_ids.error_code is None and str(early_ids) != EXPECTED_IDS
    yield "after store 1 has returned: ids 1 to 4", late_ids, str(late_ids) != EXPECTED_IDS
