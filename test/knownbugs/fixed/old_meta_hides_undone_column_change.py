"""accept-old-meta undoes an ADD COLUMN of 23a1ea9f without naming the table, and no command reads the column's values.

With --control, the whole history runs under the tested binary, which keeps the column.
"""
# requires: 23a1ea9f
import json
import os
import re

from harness import require_condition
from reproduction import run_reproduction
from upgrades_support import accept_old_meta

CREATION, ALTERATION = "CREATE TABLE {} (id INT PRIMARY KEY)", "ALTER TABLE {} ADD COLUMN salary INT"
EXPECTED_ROWS = "1,90000 | 2,NULL"


def list_unverified_tables(cluster):
    return json.loads(cluster.run_command("cluster", "status", "--json")).get("unverified_tables", [])


def reproduce_bug(cluster, is_control):
    tested_binary = cluster.binary
    if not is_control:
        cluster.binary = os.environ["RANGEFILL_RELEASED_BINARY"]
    root = cluster.start_with_database()
    # The stores of 23a1ea9f list only the second table.
    root.run_sql(CREATION.format("plain"), CREATION.format("truncated"), "TRUNCATE truncated", "INSERT INTO plain VALUES (1), (2)", "INSERT INTO truncated VALUES (1), (2)")
    cluster.copy_meta_directories()
    for name in ("plain", "truncated"):
        root.run_sql(ALTERATION.format(name), f"UPDATE {name} SET salary = 90000 WHERE id = 1")
    # The stores refuse the copy only once they have seen a later position of meta, which advances once per second.
    root.run_sql("SELECT SLEEP(3)")
    cluster.stop_nodes()
    cluster.binary = tested_binary
    announcement = accept_old_meta(cluster)
    require_condition(lambda: not any(table["is_pending"] for table in list_unverified_tables(cluster)), "the end of the verification")
    violations = str([table["violations"] for table in list_unverified_tables(cluster) if table["table"] == "d.plain"])
    root = cluster.open_connection()
    for name, match in (("plain", re.search(r"row id=1: .*export-keyspace (\d+)", violations)), ("truncated", re.search(r"d\.truncated \(keyspace (\d+)\)", announcement))):
        read_name = f"saved_{name}" if match else name
        if match:
            root.run_sql(CREATION.format(read_name), ALTERATION.format(read_name))
            root.run_sql(*cluster.run_command("cluster", "export-keyspace", match[1], "--as", f"d.{read_name}").splitlines())
        rows = root.run_sql(f"SELECT * FROM {read_name} ORDER BY id")
        yield f"{name}: {EXPECTED_ROWS}", rows, str(rows) != EXPECTED_ROWS


run_reproduction(reproduce_bug)
