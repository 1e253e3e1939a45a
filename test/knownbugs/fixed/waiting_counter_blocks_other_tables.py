"""While most stores are down, inserts that wait for their AUTO_INCREMENT counter also block writes of other tables, and the list of tables.

Every range has all three replicas on live stores. --control kills three of the seven stores instead of four.
"""
# requires: slow
import time

from harness import start_thread
from reproduction import run_reproduction

CLIENT_COUNT, MAX_LATENCY_SECONDS = 600, 5


def measure_statement(connection, statement):
    start_time = time.monotonic()
    result = connection.try_statement(statement)
    latency_seconds = time.monotonic() - start_time
    return f"`{statement}` within {MAX_LATENCY_SECONDS} s", f"{result} after {latency_seconds:.1f} s", latency_seconds > MAX_LATENCY_SECONDS or result.error_code is not None


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database("--stores", "7")
    root.run_sql("CREATE TABLE events (id INT AUTO_INCREMENT PRIMARY KEY)", "CREATE TABLE plain (id INT PRIMARY KEY)", "INSERT INTO plain VALUES (1)")
    for descriptor in cluster.list_ranges():
        cluster.run_command("range", "move", str(descriptor["id"]), "--to", "store-1,store-2,store-3")
    clients = [cluster.open_connection() for _ in range(CLIENT_COUNT)]
    reader = cluster.open_connection()
    cluster.kill_nodes(*[f"store-{number}" for number in range(5 if is_control else 4, 8)])
    time.sleep(4)
    root.run_sql("INSERT INTO plain VALUES (2)")
    for client in clients:
        start_thread(client.try_statement, "INSERT INTO events VALUES (NULL)")
    time.sleep(1)
    listing = start_thread(measure_statement, reader, "SELECT table_name FROM information_schema.tables WHERE table_schema = 'd'")
    yield measure_statement(root, "INSERT INTO plain VALUES (3)")
    yield listing.result()


run_reproduction(reproduce_bug)
