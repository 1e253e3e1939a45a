"""On a healthy cluster, 150 clients that take 10 s to read a result of 8 MB delay a point read for tens of seconds, since their slots no longer expire.

--control uses 20 clients.
"""
# requires: slow
import threading
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction

READ_DELAY_SECONDS, DURATION_SECONDS, MAX_LATENCY_SECONDS = 10, 32, 12


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)")
    insert_rows(root, "t", 80, str)
    connections = [cluster.open_connection() for _ in range(20 if is_control else 150)]
    is_finished, end_times, latencies = threading.Event(), [], []

    def read_slowly(connection):
        read_result = connection.read_result

        def read_after_delay(decode_row):
            connection.read_packet = read_first_packet
            return read_result(decode_row)

        def read_first_packet():
            del connection.read_packet
            packet = connection.read_packet()
            time.sleep(READ_DELAY_SECONDS)
            return packet

        connection.read_result = read_after_delay
        while not is_finished.is_set() and connection.try_statement("SELECT REPEAT('x', 100000 + id) FROM t").error_code is None:
            end_times.append(time.monotonic())

    for connection in connections:
        start_thread(read_slowly, connection)
    deadline = time.monotonic() + DURATION_SECONDS
    while (start_time := time.monotonic()) < deadline:
        root.run_sql("SELECT id FROM t WHERE id = 1")
        latencies.append(round(time.monotonic() - start_time, 1))
        time.sleep(1)
    is_finished.set()
    query_count = sum(end_time < deadline for end_time in end_times)
    yield f"point reads within {MAX_LATENCY_SECONDS} s", f"latencies={latencies} query_count={query_count}", max(latencies) > MAX_LATENCY_SECONDS


run_reproduction(reproduce_bug)
