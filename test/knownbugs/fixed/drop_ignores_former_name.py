"""While RENAME TABLE waits for a schema lease, a drop of the former name returns, and a transaction then commits a write by that name.

With --control, no rename precedes the drop.
"""
# requires: slow

from harness import require_condition, start_thread
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    dropper = cluster.start_with_database("--gateways", "2", "--lease-ttl", "5s")
    for index, drop in enumerate(("DROP DATABASE shop", "DROP TABLE IF EXISTS shop.t")):
        dropper.run_sql("CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY)", "INSERT INTO shop.t VALUES (1)")
        writer = cluster.open_connection(1)
        writer.run_sql("BEGIN", "INSERT INTO shop.t VALUES (2)")
        if not is_control:
            rename = start_thread(cluster.open_connection().run_sql, f"RENAME TABLE shop.t TO d.t{index}")
            require_condition(lambda index=index: dropper.run_sql(f"SHOW TABLES FROM d LIKE 't{index}'").rows, "the new table name")
        dropper.run_sql(drop)
        result = writer.try_statement("COMMIT")
        if not is_control:
            rename.result()
        yield f"error 1213 from COMMIT after {drop}", result, result.error_code != 1213


run_reproduction(reproduce_bug)
