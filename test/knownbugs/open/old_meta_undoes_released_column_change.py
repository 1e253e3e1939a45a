"""accept-old-meta undoes an ADD COLUMN, and so loses the column's values, if the stores last ran under 23a1ea9f.

With --control, the whole history runs under the tested binary.
"""
# requires: 23a1ea9f
import os

from reproduction import run_reproduction
from upgrades_support import accept_old_meta

EXPECTED_ROWS = "1,90000 | 2,NULL"


def reproduce_bug(cluster, is_control):
    tested_binary = cluster.binary
    if not is_control:
        cluster.binary = os.environ["RANGEFILL_RELEASED_BINARY"]
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)")
    cluster.copy_meta_directories()
    root.run_sql("ALTER TABLE t ADD COLUMN salary INT", "UPDATE t SET salary = 90000 WHERE id = 1")
    # The stores refuse the copy only once they have seen a later position of meta, which advances once per second.
    root.run_sql("SELECT SLEEP(3)")
    cluster.stop_nodes()
    cluster.binary = tested_binary
    accept_old_meta(cluster)
    rows = cluster.open_connection().run_sql("SELECT * FROM t ORDER BY id")
    yield EXPECTED_ROWS, rows, str(rows) != EXPECTED_ROWS


run_reproduction(reproduce_bug)
