"""A transaction locks a row FOR UPDATE and inserts its child into the same table. Its forced commit follows the row's deletion, and leaves an orphan.

The faults are an outage of the foreign key's index and the death of the committing gateway. --control has the same faults, and omits FOR UPDATE.
"""
import signal
import time

from harness import start_thread
from reproduction import run_reproduction

INDEX_STORES = ["store-4", "store-5", "store-6"]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database("--stores", "6", "--gateways", "2")
    root.run_sql("CREATE TABLE employees (id INT PRIMARY KEY, manager_id INT, FOREIGN KEY (manager_id) REFERENCES employees (id))",
                 "INSERT INTO employees VALUES (1, NULL), (2, NULL)")
    for descriptor in cluster.list_ranges():
        cluster.run_command("range", "move", str(descriptor["id"]), "--to", ",".join(INDEX_STORES) if descriptor["index"] else "store-1,store-2,store-3")
    inserter = cluster.open_connection(1)
    for row_id in range(10, 20):  # A leader stages locks only once it has a low-water mark.
        inserter.run_sql(f"INSERT INTO employees VALUES ({row_id}, NULL)")
        time.sleep(0.2)
    inserter.run_sql("BEGIN", "SELECT id FROM employees WHERE id = 1" + ("" if is_control else " FOR UPDATE"), "INSERT INTO employees VALUES (100, 1)")
    cluster.send_signal(signal.SIGSTOP, *INDEX_STORES)
    time.sleep(0.02)  # SIGSTOP is asynchronous.
    commit = start_thread(inserter.try_statement, "COMMIT")
    time.sleep(0.12)  # The gateway would roll back after 250 ms.
    cluster.kill_nodes("gateway-2", *INDEX_STORES)
    deletion = start_thread(cluster.open_connection().try_statement, "DELETE FROM employees WHERE id IN (1, 2)")
    child = root.try_statement("SELECT id FROM employees WHERE id = 100")  # This read forces the commit.
    if not cluster.try_restart_nodes(*INDEX_STORES):
        raise RuntimeError(f"expected a restart of {INDEX_STORES}")
    outcomes = f"COMMIT: {commit.result().error_code}; child during the outage: {child}; DELETE: {deletion.result()}"
    orphans = root.run_sql("SELECT id, manager_id FROM employees WHERE manager_id NOT IN (SELECT id FROM employees)").rows
    yield "no orphan", f"orphans={orphans} ({outcomes})", bool(orphans)


run_reproduction(reproduce_bug)
