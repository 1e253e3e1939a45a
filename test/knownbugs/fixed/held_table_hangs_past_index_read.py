"""AS OF through an index of a table that an unavailable range holds must return its rows or error 1210. --control kills one store instead of two."""
# requires: slow
import os
import time

from backups_support import get_server_time
from harness import insert_rows
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    os.environ["RANGEFILL_GC_RETENTION"] = "2s"
    root = cluster.start_with_database("--stores", "5")
    root.run_sql("CREATE TABLE linked (id INT PRIMARY KEY, amount INT, KEY by_amount (amount))", "CREATE TABLE unavailable (id INT PRIMARY KEY)")
    insert_rows(root, "linked", 5000, lambda row_id: f"{row_id}, 1")
    root.run_sql("BEGIN", "INSERT INTO linked VALUES (0, 0)", "INSERT INTO unavailable VALUES (1)", "COMMIT")
    cluster.separate_ranges("d.unavailable")
    cluster.kill_nodes(*["store-4", "store-5"][:1 if is_control else 2])
    past_time = get_server_time(root)
    root.run_sql(*["UPDATE linked SET amount = amount + 1"] * 6)
    time.sleep(40)
    for key, clause in (("by_amount", ""), ("PRIMARY", f"AS OF TIMESTAMP '{past_time}'"), ("by_amount", f"AS OF TIMESTAMP '{past_time}'")):
        result = cluster.try_sql(f"SELECT SUM(amount) FROM d.linked {clause} FORCE INDEX ({key})", 15)
        expected = "5000" if clause else "35006"
        yield f"{expected} or error 1210 through {key} {clause}", str(result), str(result) != expected and result.error_code != 1210


run_reproduction(reproduce_bug)
