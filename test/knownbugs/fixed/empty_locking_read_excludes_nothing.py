"""Under REPEATABLE READ, concurrent clients insert a row unless a locking read finds it, or number it by MAX(n) + 1. No value may repeat.

With --control, the clients run one after another.
"""
# requires: slow
import threading
from collections.abc import Callable, Iterator

from harness import start_thread
from reproduction import FaultCluster, run_reproduction
from sql_client import Connection

CLIENT_COUNT = 4
OWNER_COUNT = 30


def insert_after_empty_read(connection: Connection, owner: int) -> None:
    if not connection.run_sql("BEGIN", f"SELECT id FROM t WHERE owner = {owner} FOR UPDATE").rows:
        connection.run_sql(f"INSERT INTO t (owner, n) VALUES ({owner}, 1)")
    connection.run_sql("COMMIT")


def insert_unless_exists(connection: Connection, owner: int) -> None:
    connection.run_sql(f"INSERT INTO t (owner, n) SELECT {owner}, 1 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE owner = {owner})")


def insert_next_number(connection: Connection, owner: int) -> None:
    number = connection.run_sql("BEGIN", f"SELECT COALESCE(MAX(n), 0) + 1 FROM t WHERE owner = {owner} FOR UPDATE")
    connection.run_sql(f"INSERT INTO t (owner, n) VALUES ({owner}, {number})", "COMMIT")


def insert_selected_number(connection: Connection, owner: int) -> None:
    connection.run_sql(f"INSERT INTO t (owner, n) SELECT {owner}, COALESCE(MAX(n), 0) + 1 FROM t WHERE owner = {owner}")


def run_client(connection: Connection, insert_row: Callable[[Connection, int], None], barrier: threading.Barrier) -> None:
    for owner in range(OWNER_COUNT):
        barrier.wait()
        while True:
            try:
                insert_row(connection, owner)
                break
            except RuntimeError as error:
                if not str(error).startswith("error 1213"):
                    barrier.abort()
                    raise


def reproduce_bug(cluster: FaultCluster, is_control: bool) -> Iterator[tuple[str, str, bool]]:
    connection = cluster.start_with_database("--gateways", "2")
    for insert_row in (insert_after_empty_read, insert_unless_exists, insert_next_number, insert_selected_number):
        connection.run_sql("DROP TABLE IF EXISTS t", "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, owner INT, n INT, KEY (owner, n))")
        barrier, clients = threading.Barrier(1 if is_control else CLIENT_COUNT), []
        for index in range(CLIENT_COUNT):
            clients.append(start_thread(run_client, cluster.open_connection(index % 2), insert_row, barrier))
            if is_control:
                clients[-1].result()
        for client in clients:
            client.result()
        counts = str(connection.run_sql("SELECT COUNT(DISTINCT owner), COUNT(*) - COUNT(DISTINCT owner, n) FROM t"))
        yield f"{insert_row.__name__}: {OWNER_COUNT},0 owners and duplicates", counts, counts != f"{OWNER_COUNT},0"


run_reproduction(reproduce_bug)
