"""Thousands of sessions that each hold a named lock wait for one more, and return long after their timeout or are disconnected.

With --control, 100 sessions wait.
"""
# requires: timing

import concurrent.futures
import os
import time

from reproduction import run_reproduction
from sql_client import decode_text_row

LOCK_TIMEOUT_SECONDS, MAX_DURATION_SECONDS = 12, 30


def reproduce_bug(cluster, is_control):
    os.environ.update(GOMAXPROCS="3", RANGEFILL_MAX_HEAP_BYTES="2GiB")
    holder = cluster.start_with_database()
    holder.run_sql("SELECT GET_LOCK('job', 0)")
    sessions = [cluster.open_connection(database=None, timeout_seconds=300) for _ in range(100 if is_control else 5300)]
    with concurrent.futures.ThreadPoolExecutor(32) as executor:
        list(executor.map(lambda index: sessions[index].run_sql(f"SELECT GET_LOCK('own_{index}', 0)"), range(len(sessions))))
    start_time = time.monotonic()
    for session in sessions:
        session.write_packet(f"\x03SELECT GET_LOCK('job', {LOCK_TIMEOUT_SECONDS})".encode())
    result = "0"
    for session in sessions:
        try:
            result = str(session.read_result(decode_text_row))
        except OSError as error:
            result = repr(error)
        if result != "0" or time.monotonic() - start_time > MAX_DURATION_SECONDS:
            break
    duration = time.monotonic() - start_time
    yield f"each session gets 0 within {MAX_DURATION_SECONDS} s", f"{result} after {duration:.0f} s", result != "0" or duration > MAX_DURATION_SECONDS


run_reproduction(reproduce_bug)
