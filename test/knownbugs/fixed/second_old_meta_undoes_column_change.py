"""An old copy of meta is accepted, and then a newer one, which also lists a table that the first left orphaned.

The first acceptance erases the table's definition from the stores. With --control, only the newer copy is accepted.
"""
# requires: slow

import time

from reproduction import META_NAMES, run_reproduction
from upgrades_support import accept_old_meta


def rename_copy(cluster, old_suffix, new_suffix):
    for name in META_NAMES:
        (cluster.temporary_directory / f"{name}{old_suffix}").rename(cluster.temporary_directory / f"{name}{new_suffix}")


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    cluster.copy_meta_directories()
    rename_copy(cluster, "", ".older")
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, amount INT)", "INSERT INTO t VALUES (1, 1)")
    cluster.copy_meta_directories()
    rename_copy(cluster, "", ".newer")
    root.run_sql("ALTER TABLE t MODIFY amount BIGINT", "INSERT INTO t VALUES (2, 50000000000)")
    for suffix in [".newer"] if is_control else [".older", ".newer"]:
        rename_copy(cluster, suffix, "")
        accept_old_meta(cluster)
        time.sleep(2)
    amounts = cluster.try_sql("SELECT amount FROM d.t ORDER BY id")
    yield "1 | 50000000000", amounts, str(amounts) != "1 | 50000000000"


run_reproduction(reproduce_bug)
