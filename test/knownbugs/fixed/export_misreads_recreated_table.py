"""export-keyspace exits 0 but prints other values than the lost table had, although the table is recreated as docs/recovery.md says.

--control leaves out the rewrite, and gives the added column a constant default.
"""
# requires: slow
import re

from reproduction import run_reproduction
from upgrades_support import accept_old_meta


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE known (id INT PRIMARY KEY)")
    cluster.copy_meta_directories()
    default = "'2020-01-01'" if is_control else "CURRENT_TIMESTAMP(6)"
    # Each table has its CREATE TABLE and its changes of columns.
    statements_by_table = {
        "rewritten": ["CREATE TABLE rewritten (id INT PRIMARY KEY, legacy INT, quantity INT, price INT)", "ALTER TABLE rewritten DROP COLUMN legacy"],
        "stamped": ["CREATE TABLE stamped (id INT PRIMARY KEY, quantity INT, price INT)", f"ALTER TABLE stamped ADD COLUMN created_at DATETIME(6) DEFAULT {default}"]}
    if not is_control:
        # The field of the dropped column stays empty although the columns are shifted.
        statements_by_table["sparse"] = [statement.replace("rewritten", "sparse") for statement in statements_by_table["rewritten"]]
    for table, (creation, change) in statements_by_table.items():
        root.run_sql(creation, f"INSERT INTO {table} (id, quantity, price) VALUES (1, 2, 300)", change)
    if not is_control:
        root.run_sql("ALTER TABLE rewritten FORCE", "UPDATE sparse SET quantity = NULL", "ALTER TABLE sparse FORCE")
    expected_by_table = {table: str(root.run_sql(f"SELECT * FROM {table}")) for table in statements_by_table}
    keyspace_ids = {descriptor["table"]: int(descriptor["start_key"][:8], 16) for table in statements_by_table for descriptor in cluster.list_ranges("--table", f"d.{table}")}
    root.run_sql("SELECT SLEEP(2)")
    accept_old_meta(cluster)
    orphaned_ids = set(map(int, re.findall(r"\d+", cluster.run_command("cluster", "delete-orphaned-data").partition("[")[2].partition("]")[0])))
    assert orphaned_ids >= set(keyspace_ids.values()), f"orphaned_ids={orphaned_ids} lacks one of {keyspace_ids}"
    root = cluster.open_connection()
    for table, statements in statements_by_table.items():
        root.run_sql(*statements)
        process = cluster.try_command("cluster", "export-keyspace", str(keyspace_ids[f"d.{table}"]), "--as", f"d.{table}")
        root.run_sql("SELECT 1", *process.stdout.splitlines())
        rows = str(root.run_sql(f"SELECT * FROM {table}"))
        is_refused = process.returncode != 0 and not process.stdout and "--accept-ambiguous-values" in process.stderr
        actual = f"{rows} with exit status {process.returncode} and stderr={process.stderr!r}"
        yield f"{table} has {expected_by_table[table]}, or a failure without output", actual, not is_refused and rows != expected_by_table[table]
    statements = cluster.run_command("cluster", "export-keyspace", str(keyspace_ids["d.stamped"]), "--as", "d.stamped", "--accept-ambiguous-values").splitlines()
    root.run_sql("DELETE FROM stamped", *statements)
    rows = str(root.run_sql("SELECT id, quantity, price FROM stamped"))
    yield "the stored values after the confirmation", rows, rows != str(root.run_sql("SELECT 1, 2, 300"))
    if not is_control:
        root.run_sql("DELETE FROM rewritten", "ALTER TABLE rewritten FORCE")
        process = cluster.try_command("cluster", "export-keyspace", str(keyspace_ids["d.rewritten"]), "--as", "d.rewritten")
        root.run_sql(*process.stdout.splitlines())
        rows = str(root.run_sql("SELECT * FROM rewritten"))
        yield f"{expected_by_table['rewritten']} without a message, after the same rewrite", f"{rows} {process.stderr}", rows != expected_by_table["rewritten"] or bool(process.stderr)


run_reproduction(reproduce_bug)
