"""The meta nodes are copied during CREATE TABLE ... SELECT, which succeeds, and whose table is then used.

accept-old-meta must keep its rows: in a listed table, or as orphaned data. With --control, the copy precedes the statement.
"""
# requires: slow

import re
import time

from harness import insert_rows, start_thread, wait_until
from reproduction import run_reproduction
from upgrades_support import accept_old_meta

ROW_COUNT = 40
CLEANUP_TIMEOUT_SECONDS = 30


def list_temporary_names(cluster):
    return [name for (name,) in cluster.open_connection().run_sql("SHOW TABLES").rows if "_rangefill" in name]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE source (id INT PRIMARY KEY)")
    insert_rows(root, "source", ROW_COUNT, str)
    if is_control:
        cluster.copy_meta_directories()
    creation = start_thread(root.run_sql, "CREATE TABLE archive SELECT id FROM source WHERE SLEEP(0.1 + id * 0) = 0")
    time.sleep(2)
    if not is_control:
        cluster.copy_meta_directories()
    creation.result()
    root.run_sql("INSERT INTO archive VALUES (0)", "DELETE FROM source")
    keyspace_id = next(int(descriptor["start_key"][:8], 16) for descriptor in cluster.list_ranges() if descriptor["table"] == "d.archive")
    announcement = accept_old_meta(cluster).splitlines()[1:]
    wait_until(lambda: not list_temporary_names(cluster), CLEANUP_TIMEOUT_SECONDS)
    time.sleep(8)  # The stores delete a dropped keyspace in the background.
    listing = cluster.try_command("cluster", "delete-orphaned-data")  # Without --accept-data-loss, it only lists.
    orphaned_ids = [int(number) for number in re.search(r"\[([\d ]*)\]", listing.stdout + listing.stderr).group(1).split()]
    row_counts = {name: str(cluster.try_sql(f"SELECT COUNT(*) FROM d.{name}")) for name in ["archive", *list_temporary_names(cluster)]}
    yield (f"a table has {ROW_COUNT + 1} rows, or keyspace {keyspace_id} is orphaned", f"{row_counts}; orphaned keyspaces: {orphaned_ids}; announced: {announcement}",
           str(ROW_COUNT + 1) not in row_counts.values() and keyspace_id not in orphaned_ids)


run_reproduction(reproduce_bug)
