"""After a power failure and `confirm-disk`, the erasure of both copies of the last frame of a write-ahead log loses an acknowledged write.

The disk then equals one that lost power before that write. --control erases only the first copy.
"""
from frames_support import FRAME_ALIGNMENT, damage_last_frame
from reproduction import run_reproduction


def erase_block(log_file, marker_offset):
    log_file.seek(marker_offset - marker_offset % FRAME_ALIGNMENT)
    log_file.write(bytes(FRAME_ALIGNMENT))


run_reproduction(lambda cluster, is_control: damage_last_frame(cluster, is_control, erase_block))
