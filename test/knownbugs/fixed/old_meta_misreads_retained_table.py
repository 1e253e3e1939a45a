"""A table with a retention is widened after meta's copy, and then dropped. accept-old-meta lists it again with the narrow type.

Its values are wrong, also AS OF a retained time, and the command does not name it. With --control, the table is not dropped.
"""
# requires: slow

import time

from reproduction import run_reproduction
from upgrades_support import accept_old_meta


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, amount INT)")
    cluster.run_command("backup", "retain", "--table", "d.t", "--for", "1h")
    cluster.copy_meta_directories()
    root.run_sql("ALTER TABLE t MODIFY amount BIGINT", "INSERT INTO t VALUES (1, 50000000000)")
    time.sleep(0.1)
    retained_time = root.run_sql("SELECT NOW(3)")
    if not is_control:
        root.run_sql("DROP TABLE t")
    time.sleep(3)  # The stores sync the list without the table.
    accept_old_meta(cluster)
    for clause in ("", f"AS OF TIMESTAMP '{retained_time}'"):
        amount = cluster.try_sql(f"SELECT amount FROM d.t {clause}")
        yield f"50000000000 or an error from d.t {clause}", amount, amount.error_code is None and str(amount) != "50000000000"


run_reproduction(reproduce_bug)
