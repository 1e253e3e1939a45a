"""After a power failure and `confirm-disk`, a flipped bit in each copy of the last frame of a write-ahead log loses an acknowledged write.

Store 3 misses the write, and store 1 is absent until the others have served. --control damages only the first copy.
"""
from frames_support import MARKER, damage_last_frame
from reproduction import run_reproduction


def flip_bit(log_file, marker_offset):
    log_file.seek(marker_offset)
    log_file.write(bytes([MARKER[0] ^ 1]))


run_reproduction(lambda cluster, is_control: damage_last_frame(cluster, is_control, flip_bit))
