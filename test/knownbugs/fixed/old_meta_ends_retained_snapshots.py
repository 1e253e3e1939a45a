"""accept-old-meta adopts a later definition without a record of the copy's, so retained times before the copy become unreadable.

With --control, the table is not altered after the copy.
"""
# requires: slow

import time

from reproduction import run_reproduction
from upgrades_support import accept_old_meta


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)")
    cluster.run_command("backup", "retain", "--table", "d.t", "--for", "1h")
    time.sleep(0.1)
    query = f"SELECT id FROM d.t AS OF TIMESTAMP '{root.run_sql('SELECT NOW(3)')}'"
    cluster.copy_meta_directories()
    root.run_sql("DELETE FROM t", "CREATE TABLE later (id INT PRIMARY KEY)" if is_control else "ALTER TABLE t ADD note INT")
    ids_before = root.run_sql(query)
    accept_old_meta(cluster)
    ids_after = cluster.try_sql(query)
    yield f"{ids_before}, as before the acceptance", ids_after, str(ids_after) != str(ids_before)


run_reproduction(reproduce_bug)
