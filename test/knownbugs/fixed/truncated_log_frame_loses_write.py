"""After a power failure and `confirm-disk`, a write-ahead log that is truncated inside its last frame loses an acknowledged write.

No torn write ends inside a sector. --control erases only the first copy of the frame.
"""
from frames_support import MARKER, damage_last_frame
from reproduction import run_reproduction


def truncate_log(log_file, marker_offset):
    if marker_offset < log_file.seek(0, 2):
        log_file.truncate(marker_offset | 1)


def erase_marker(log_file, marker_offset):
    log_file.seek(marker_offset)
    log_file.write(bytes(len(MARKER)))


run_reproduction(lambda cluster, is_control: damage_last_frame(cluster, is_control, erase_marker if is_control else truncate_log))
