"""A table cannot be read while its import checks the foreign keys, although it should stay empty and usable.

The control has no foreign key.
"""

import os

from claims_support import create_parent_table, start_child_import
from reproduction import run_reproduction

ROW_COUNT = 120_000


def reproduce_bug(cluster, is_control):
    os.environ["GOMAXPROCS"] = "2"  # The duration of the check then depends little on the host's cores.
    root = cluster.start_with_database()
    outcome = start_child_import(cluster, root, "child", create_parent_table(cluster, root, ROW_COUNT), has_foreign_key=not is_control)
    errors = []
    while not outcome.done():
        result = cluster.try_sql("SELECT COUNT(*) FROM d.child", 1.5)
        if result.error_code is not None:
            errors.append(str(result))
    outcome.result().check_returncode()
    yield "the table is readable during the import", f"{errors[:1]}", bool(errors)


run_reproduction(reproduce_bug)
