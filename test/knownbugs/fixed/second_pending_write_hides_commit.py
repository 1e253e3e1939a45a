"""Two REPEATABLE READ withdrawals that each check the total both commit, so the total is negative and no serial order exists.

The second withdrawal validates its reads while the first one's lock is pending. Before it repeats that read, the first commits,
and a deposit locks the same row. The deposit then fails with 1213. Pauses of stores only order these steps.

--control leaves the deposit's COMMIT out.
"""
# requires: slow

import signal
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction

STEP_SECONDS = 0.1
MAIN_STORES = "store-1,store-2,store-3"
# Pausing either pair removes the quorum of one range.
UPPER_CHECKING_STORES, FEE_STORES = ("store-4", "store-5"), ("store-6", "store-7")


def create_tables(cluster, root):
    for table in ("checking", "savings", "fees"):
        root.run_sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, amount INT NOT NULL)")
    root.run_sql("INSERT INTO checking VALUES (1, 100), (1000, 0)", "INSERT INTO savings VALUES (1, 0)", "INSERT INTO fees VALUES (1, 0), (2, 0)")
    insert_rows(root, "checking", 998, lambda row_id: f"{row_id + 1}, 0")
    cluster.run_command("range", "split", "--table", "d.checking", "--count", "2")
    descriptors = cluster.list_ranges()
    upper_range_id = [descriptor["id"] for descriptor in descriptors if descriptor["table"] == "d.checking"][-1]
    for descriptor in descriptors:
        stores = MAIN_STORES
        if descriptor["id"] == upper_range_id:
            stores = ",".join(("store-1", *UPPER_CHECKING_STORES))
        elif descriptor["table"] == "d.fees":
            stores = ",".join(("store-2", *FEE_STORES))
        cluster.run_command("range", "move", str(descriptor["id"]), "--to", stores)


def start_commit(connection):
    commit = start_thread(connection.try_statement, "COMMIT")
    time.sleep(STEP_SECONDS)
    if commit.done():
        raise RuntimeError(f"expected COMMIT to wait for the paused stores, but it returned {commit.result()}")
    return commit


def pause_stores(cluster, store_names):
    cluster.send_signal(signal.SIGSTOP, *store_names)
    time.sleep(0.03)  # SIGSTOP is asynchronous.


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database("--stores", "7", "--gateways", "3")
    create_tables(cluster, root)
    first, second, deposit = (cluster.open_connection(gateway_index=index) for index in range(3))
    for connection in (first, second, deposit):
        connection.run_sql("SELECT * FROM checking", "SELECT * FROM savings", "SELECT * FROM fees")
    first_update = first.run_sql("BEGIN", """UPDATE checking SET amount = amount - 100 WHERE id = 1
        AND amount + (SELECT amount FROM savings WHERE id = 1) - (SELECT amount FROM fees WHERE id = 1) >= 100""")
    second_update = second.run_sql("BEGIN", """UPDATE savings SET amount = amount - 100 WHERE id = 1
        AND amount + (SELECT SUM(amount) FROM checking WHERE id IN (1, 1000)) >= 100""")
    if (first_update.affected_rows, second_update.affected_rows) != (1, 1):
        raise RuntimeError("expected affected_rows=1 for both withdrawals")

    pause_stores(cluster, FEE_STORES)
    first_commit = start_commit(first)  # It has its lock and its commit timestamp, and validates its read of fees.
    deposit.run_sql("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "BEGIN", "SELECT amount FROM checking WHERE id = 1000")
    pause_stores(cluster, UPPER_CHECKING_STORES)
    second_commit = start_commit(second)  # It has passed the lock of checking.id = 1, and waits for checking.id = 1000.
    cluster.send_signal(signal.SIGCONT, *FEE_STORES)
    first_result = first_commit.result()
    deposit.run_sql("SELECT amount FROM fees WHERE id = 2", "UPDATE checking SET amount = amount + 100 WHERE id = 1")
    root.run_sql("UPDATE fees SET amount = 1 WHERE id = 2")  # This fails the deposit's validation.
    pause_stores(cluster, FEE_STORES)
    deposit_commit = start_thread(deposit.try_statement, "ROLLBACK") if is_control else start_commit(deposit)
    cluster.send_signal(signal.SIGCONT, *UPPER_CHECKING_STORES)
    second_result = second_commit.result()
    cluster.send_signal(signal.SIGCONT, *FEE_STORES)
    deposit_result = deposit_commit.result()
    total = int(str(root.run_sql("SELECT (SELECT SUM(amount) FROM checking) + (SELECT SUM(amount) FROM savings)")))
    yield ("at most one withdrawal commits without the deposit, and total >= 0",
           f"first: {first_result}; second: {second_result}; deposit: {deposit_result}; total={total}", total < 0)


run_reproduction(reproduce_bug)
