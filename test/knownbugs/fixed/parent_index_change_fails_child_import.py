#!/usr/bin/env python3
"""An import into a child table rolls back with "table d.child was dropped" if the parent's unique key is replaced during its foreign key check.

No table is dropped, and the parent has a suitable key throughout. The control keeps the old key.
"""
# requires: slow timing

import os

from claims_support import create_parent_table, start_child_import
from harness import require_condition
from reproduction import run_reproduction
from sql_client import ERROR_CONNECTION_LOST

ROW_COUNT = 100_000


def reproduce_bug(cluster, is_control):
    os.environ["GOMAXPROCS"] = "2"  # The duration of the check then depends little on the host's cores.
    root = cluster.start_with_database()
    path = create_parent_table(cluster, root, ROW_COUNT)
    root.run_sql("ALTER TABLE parent ADD UNIQUE KEY new_code (code)")
    outcome = start_child_import(cluster, root, "child", path)
    require_condition(lambda: cluster.try_sql("SELECT * FROM d.child LIMIT 1", 0.5).error_code == ERROR_CONNECTION_LOST, "an offline child table", 20)
    if not is_control:
        root.run_sql("ALTER TABLE parent DROP KEY code")
    process = outcome.result()
    row_count = root.run_sql("SELECT COUNT(*) FROM child")
    yield f"exit status 0 and {ROW_COUNT} rows", f"exit status {process.returncode} ({process.stderr.strip()[-60:]}) and {row_count} rows", process.returncode != 0


run_reproduction(reproduce_bug)
