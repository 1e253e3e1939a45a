"""AS OF one time gives another answer through an index than through the table, if a commit that lacks its entry's lock is forced in between.

--control leaves the index available, so that the commit is not forced.
"""
import signal
import time

from backups_support import get_server_time
from harness import start_thread
from reproduction import run_reproduction

INDEX_STORES = ["store-4", "store-5", "store-6"]


def reproduce_bug(cluster, is_control):
    reader = cluster.start_with_database("--stores", "6", "--gateways", "2")
    writer = cluster.open_connection(gateway_index=1)
    reader.run_sql("CREATE TABLE t (id INT PRIMARY KEY, amount INT, KEY by_amount (amount))", "INSERT INTO t VALUES (1, 0)")
    cluster.run_command("backup", "retain", "--table", "d.t", "--for", "1h")
    for descriptor in cluster.list_ranges():
        cluster.run_command("range", "move", str(descriptor["id"]), "--to", ",".join(INDEX_STORES) if descriptor["index"] else "store-1,store-2,store-3")
    # A leader stages locks only once it has a low-water mark, and a gateway only a second after a stall.
    for _ in range(10):
        writer.run_sql("UPDATE t SET amount = amount + 1 WHERE id = 1")
        time.sleep(0.3)
    cluster.send_signal(signal.SIGSTOP, *INDEX_STORES)
    time.sleep(0.02)
    update = start_thread(writer.try_statement, "UPDATE t SET amount = 99 WHERE id = 1")
    # The gateway would roll the row back after 250 ms.
    time.sleep(0.08)
    cluster.kill_nodes("gateway-2", *INDEX_STORES)
    update.result()
    if not cluster.try_restart_nodes(*INDEX_STORES):
        raise RuntimeError("the index's stores have not restarted")
    query = f"SELECT amount FROM t AS OF TIMESTAMP '{get_server_time(reader, 0.2)}' FORCE INDEX ({{}}) WHERE amount > 0"
    through_index = reader.run_sql(query.format("by_amount"))
    cluster.kill_nodes(*([] if is_control else INDEX_STORES))
    through_table = reader.run_sql(query.format("PRIMARY"))
    yield "equal rows", f"{through_index} through the index, {through_table} through the table", through_index.rows != through_table.rows


run_reproduction(reproduce_bug)
