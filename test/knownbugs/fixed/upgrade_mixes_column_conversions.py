"""23a1ea9f and this release convert some values differently in ALTER TABLE, so a rewrite during a rolling upgrade publishes wrong rows and indexes.

The last case starts under 23a1ea9f, and ends after `cluster upgrade`. In the others gateway-1 runs 23a1ea9f, and the worker runs BINARY.
A client deletes rows during each rewrite. --control runs BINARY on all nodes.
"""
# requires: slow 23a1ea9f
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction
from upgrades_support import set_row_limit, start_previous_release, upgrade_nodes, wait_for_progress

RELEASE_VARIABLE = "RANGEFILL_RELEASED_BINARY"
ROW_COUNT = 1000
CASES = [
    ("id INT PRIMARY KEY, x DOUBLE(10,2), KEY k (x)", "MODIFY x VARCHAR(20)", lambda row_id: f"{row_id}, {row_id}.5"),
    ("id INT PRIMARY KEY, x INT, KEY k (x)", "MODIFY x SET('3','2','1')", lambda row_id: f"{row_id}, {row_id % 3 + 1}"),
    ("id INT, x FLOAT(10,2) PRIMARY KEY, KEY k (id)", "MODIFY x DOUBLE(10,2), FORCE", lambda row_id: f"{row_id}, {row_id}.19"),
]


def create_table(cluster, table, definition, format_row):
    connection = cluster.open_connection()
    connection.run_sql(f"CREATE TABLE {table} ({definition})")
    insert_rows(connection, table, ROW_COUNT, format_row)


def compare_counts(cluster, table, description, expected_count):
    row_count, entry_count = (str(cluster.try_sql(f"SELECT COUNT(x) FROM d.{table} {hint}")) for hint in ("IGNORE INDEX (k)", "FORCE INDEX (k)"))
    return f"{description}: {expected_count} rows and entries", f"row_count={row_count} entry_count={entry_count}", {row_count, entry_count} != {str(expected_count)}


def reproduce_bug(cluster, is_control):
    if is_control:
        cluster.start_with_database()
    else:
        start_previous_release(cluster, variable_name=RELEASE_VARIABLE)
    create_table(cluster, "t0", CASES[0][0], CASES[0][2])
    for number, (definition, _, format_row) in enumerate(CASES, 1):
        create_table(cluster, f"t{number}", definition, format_row)
    set_row_limit(cluster, 200)
    start_thread(cluster.open_connection().try_statement, f"ALTER TABLE t0 {CASES[0][1]}")
    wait_for_progress(cluster, "table_change")
    job_id = str(cluster.try_sql("SELECT MAX(id) FROM rangefill.jobs"))
    cluster.run_command("job", "pause", job_id)
    time.sleep(1)
    upgrade_nodes(cluster, "worker-1")
    writer = cluster.open_connection()
    for number, (definition, change, _) in enumerate(CASES, 1):
        set_row_limit(cluster, 400)
        statement, deleted_count = start_thread(cluster.open_connection().try_statement, f"ALTER TABLE t{number} {change}"), 0
        while not statement.done() and deleted_count < ROW_COUNT // 2:
            deleted_count += writer.try_statement(f"DELETE FROM t{number} WHERE id = {deleted_count + 1}").error_code is None
            time.sleep(0.02)
        yield compare_counts(cluster, f"t{number}", f"old gateway, ({definition}) {change} = {statement.result()}", ROW_COUNT - deleted_count)
    cluster.run_command("cluster", "upgrade", "--binary", cluster.binary)
    cluster.run_command("cluster", "finalize-upgrade")
    cluster.open_connection().run_sql("DELETE FROM t0 WHERE id % 2 = 0")
    set_row_limit(cluster, 0)
    cluster.run_command("job", "resume", job_id)
    cluster.try_command("job", "watch", job_id)
    yield compare_counts(cluster, "t0", "a rewrite that started under 23a1ea9f and ended after finalize-upgrade", ROW_COUNT // 2)


run_reproduction(reproduce_bug)
