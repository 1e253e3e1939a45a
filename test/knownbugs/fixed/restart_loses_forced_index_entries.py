"""After a forced commit, a restart of the row's stores makes a public index differ from its table permanently.

An autocommit UPDATE is forced after an outage of its index and the death of its gateway. --control has the same faults, and does not restart the row's stores.
"""
import signal
import time

from harness import start_thread
from reproduction import run_reproduction

ROW_STORES, INDEX_STORES = ["store-1", "store-2", "store-3"], ["store-4", "store-5", "store-6"]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database("--stores", "6", "--gateways", "2")
    root.run_sql("CREATE TABLE orders (id INT PRIMARY KEY, customer_id INT NOT NULL, KEY by_customer (customer_id))", "INSERT INTO orders VALUES (1, 100), (2, 0)")
    for descriptor in cluster.list_ranges():
        cluster.run_command("range", "move", str(descriptor["id"]), "--to", ",".join(INDEX_STORES if descriptor["index"] else ROW_STORES))
    writer = cluster.open_connection(1)
    for _ in range(10):  # A leader stages locks only once it has a low-water mark.
        writer.run_sql("UPDATE orders SET customer_id = customer_id + 1 WHERE id = 2")
        time.sleep(0.2)
    cluster.send_signal(signal.SIGSTOP, *INDEX_STORES)
    time.sleep(0.02)  # SIGSTOP is asynchronous.
    start_thread(writer.try_statement, "UPDATE orders SET customer_id = 200 WHERE id = 1")
    time.sleep(0.12)  # The gateway would roll back after 250 ms.
    cluster.kill_nodes("gateway-2", *INDEX_STORES)
    forced = str(root.try_statement("SELECT customer_id FROM orders WHERE id = 1"))
    if forced != "200":
        raise RuntimeError(f"customer_id={forced} during the outage (expected 200, from a forced commit)")
    if not is_control:
        time.sleep(2)  # Followers apply the commit.
        cluster.stop_nodes()
    if not cluster.try_start_nodes():
        raise RuntimeError("expected `cluster start` to succeed")
    root = cluster.open_connection()
    table_rows, index_rows = (str(root.run_sql(f"SELECT id, customer_id FROM orders FORCE INDEX ({key}) WHERE customer_id >= 100")) for key in ("PRIMARY", "by_customer"))
    yield f"the table's rows ({table_rows}) in the index", index_rows, index_rows != table_rows
    verification = cluster.try_command("index", "verify", "d.orders", "by_customer")
    yield "exit status 0 of `index verify`", f"{verification.returncode}: {(verification.stdout + verification.stderr).strip()[-400:]}", verification.returncode != 0


run_reproduction(reproduce_bug)
