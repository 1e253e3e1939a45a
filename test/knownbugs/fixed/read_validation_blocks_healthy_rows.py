"""SERIALIZABLE updates lose the quorum of a table that they only read. Another write of their rows needs only healthy ranges.

--control runs the updates under REPEATABLE READ."""
# requires: slow
import signal
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction

TABLES = [f"t{index}" for index in range(5)]


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database("--gateways", "3", "--stores", "5")
    connection.run_sql("CREATE TABLE source (id INT PRIMARY KEY)")
    insert_rows(connection, "source", 100000, str)
    for table in TABLES:
        connection.run_sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, amount INT, note INT, u INT UNIQUE, KEY (amount))")
        insert_rows(connection, table, 80, lambda row_id: f"{row_id},0,0,{row_id}")
    for descriptor in cluster.list_ranges():
        is_healthy = descriptor["table"][2:] in TABLES and not descriptor["index"]
        cluster.run_command("range", "move", str(descriptor["id"]), "--to", "store-3,store-4,store-5" if is_healthy else "store-1,store-2,store-3")
    deadline = time.monotonic() + 30

    def repeat_statement(table):
        session = cluster.open_connection(1)
        if not is_control:
            session.run_sql("SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE")
        while time.monotonic() < deadline:
            session.run_sql(f"UPDATE {table} SET note=note+(SELECT SUM(id % 2) FROM source) WHERE id<=20")

    def update_note(table):
        session, start_time = cluster.open_connection(), time.monotonic()
        return table, session.try_statement(f"UPDATE {table} SET note=-1 WHERE id=5"), time.monotonic() - start_time

    writers = [start_thread(repeat_statement, table) for table in TABLES]
    time.sleep(4)
    for writer in writers:
        if writer.done():
            writer.result()
    cluster.send_signal(signal.SIGKILL, "store-1", "store-2")
    time.sleep(1)
    for future in [start_thread(update_note, table) for table in TABLES]:
        table, result, seconds = future.result()
        yield f"the write of {table} succeeds within 15 s", f"{result} after {seconds:.1f} s", seconds > 15 or bool(result.error_code)


run_reproduction(reproduce_bug)
