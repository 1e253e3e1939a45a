"""Thousands of sessions wait for one named lock, and return long after their timeout.

With --control, 100 sessions wait.
"""
# requires: slow

import os
import time

from reproduction import run_reproduction
from sql_client import decode_text_row


def reproduce_bug(cluster, is_control):
    os.environ.update(GOMAXPROCS="3", RANGEFILL_MAX_HEAP_BYTES="2GiB")
    holder = cluster.start_with_database()
    holder.run_sql("SELECT GET_LOCK('job', 0)")
    sessions = [cluster.open_connection(database=None, timeout_seconds=300) for _ in range(100 if is_control else 5300)]
    start_time = time.monotonic()
    for session in sessions:
        session.write_packet(b"\x03SELECT GET_LOCK('job', 12)")
    for session in sessions:
        session.read_result(decode_text_row)
        if time.monotonic() - start_time > 30:
            break
    duration = time.monotonic() - start_time
    yield "all results within 30 s", f"at least {duration:.0f} s", duration > 30


run_reproduction(reproduce_bug)
