"""accept-old-meta undoes an ADD COLUMN of 23a1ea9f without naming the table, and no command reads the column's values.

With --control, the whole history runs under the tested binary, which keeps the column.
"""
# requires: 23a1ea9f
import os
import re

from reproduction import run_reproduction
from upgrades_support import accept_old_meta

DEFINITION = ["CREATE TABLE {} (id INT PRIMARY KEY)", "ALTER TABLE {} ADD COLUMN salary INT"]
EXPECTED_ROWS = "1,90000 | 2,NULL"


def reproduce_bug(cluster, is_control):
    tested_binary = cluster.binary
    if not is_control:
        cluster.binary = os.environ["RANGEFILL_RELEASED_BINARY"]
    root = cluster.start_with_database()
    root.run_sql(DEFINITION[0].format("t"), "INSERT INTO t VALUES (1), (2)")
    cluster.copy_meta_directories()
    # The stores refuse the copy only once they have seen a later position of meta, which advances once per second.
    root.run_sql(DEFINITION[1].format("t"), "UPDATE t SET salary = 90000 WHERE id = 1", "SELECT SLEEP(3)")
    cluster.stop_nodes()
    cluster.binary = tested_binary
    named_table, table_name = re.search(r"d\.t \(keyspace (\d+)\)", accept_old_meta(cluster)), "t"
    root = cluster.open_connection()
    if named_table:
        table_name = "saved"
        root.run_sql(*(statement.format(table_name) for statement in DEFINITION))
        root.run_sql(*cluster.run_command("cluster", "export-keyspace", named_table[1], "--as", "d.saved").splitlines())
    rows = root.run_sql(f"SELECT * FROM {table_name} ORDER BY id")
    yield EXPECTED_ROWS, rows, str(rows) != EXPECTED_ROWS


run_reproduction(reproduce_bug)
