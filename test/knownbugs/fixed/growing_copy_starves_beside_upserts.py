"""INSERT IGNORE ... SELECT copies a table that grows by 10 rows per second. A consumer upserts each new id into the target 0.3 s later. The copy must succeed.

With --control, the consumer upserts other ids.
"""
# requires: slow
import os
import queue
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction

ROW_COUNT = int(os.environ.get("ROW_COUNT", "50000"))
CONSUMER_DELAY_SECONDS = 0.3


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    connection.run_sql("CREATE TABLE source (id INT PRIMARY KEY, amount INT)", "CREATE TABLE target LIKE source")
    insert_rows(connection, "source", ROW_COUNT, lambda row_id: f"{row_id},0")
    events, is_running = queue.Queue(), True

    def produce_rows():
        row_id = ROW_COUNT
        while is_running:
            row_id += 1
            connection.run_sql(f"INSERT INTO source VALUES ({row_id}, 0)")
            events.put((row_id, time.monotonic() + CONSUMER_DELAY_SECONDS))
            time.sleep(0.1)
        events.put(None)

    def consume_rows():
        consumer = cluster.open_connection()
        for row_id, due_time in iter(events.get, None):
            time.sleep(max(0, due_time - time.monotonic()))
            consumer.run_sql(f"INSERT INTO target VALUES ({row_id + is_control * 10 * ROW_COUNT}, 1) ON DUPLICATE KEY UPDATE amount = 1")
    clients = [start_thread(produce_rows), start_thread(consume_rows)]
    time.sleep(1)
    start_time = time.monotonic()
    result = cluster.open_connection().try_statement("INSERT IGNORE INTO target SELECT * FROM source")
    duration, is_running = time.monotonic() - start_time, False
    for client in clients:
        client.result()
    yield "the copy succeeds", f"{result} after {duration:.1f} s", bool(result.error_code)


run_reproduction(reproduce_bug)
