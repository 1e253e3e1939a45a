"""accept-old-meta keeps or adopts a foreign key, but not the index that it needs. Writes to both tables then fail.

With --control, the copy follows the schema changes.
"""
# requires: slow

import time

from reproduction import run_reproduction
from upgrades_support import accept_old_meta

CHANGES_BY_PREFIX = {
    "adopted": ["CREATE UNIQUE INDEX by_code ON adopted_parent (code)", "ALTER TABLE adopted_child ADD FOREIGN KEY (parent_id) REFERENCES adopted_parent (code)"],
    "implicit": ["CREATE INDEX by_parent ON implicit_child (parent_id, amount)"],
}


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    for prefix in CHANGES_BY_PREFIX:
        root.run_sql(f"CREATE TABLE {prefix}_parent (id INT PRIMARY KEY, code INT)", f"INSERT INTO {prefix}_parent VALUES (1, 1), (2, 2)",
                     f"CREATE TABLE {prefix}_child (id INT PRIMARY KEY, parent_id INT, amount INT)")
    root.run_sql("ALTER TABLE implicit_child ADD FOREIGN KEY (parent_id) REFERENCES implicit_parent (id)")
    if not is_control:
        cluster.copy_meta_directories()
    for statements in CHANGES_BY_PREFIX.values():
        root.run_sql(*statements)
    time.sleep(5)  # The stores delete the implicit index in the background.
    if is_control:
        cluster.copy_meta_directories()
    root.run_sql("CREATE TABLE later (id INT PRIMARY KEY)")
    accept_old_meta(cluster)
    for prefix in CHANGES_BY_PREFIX:
        for statement in (f"INSERT INTO d.{prefix}_child VALUES (1, 1, 0)", f"DELETE FROM d.{prefix}_parent WHERE id = 2"):
            result = cluster.try_sql(statement)
            yield f"success of {statement}", result, result.error_code is not None


run_reproduction(reproduce_bug)
