"""An upgrade names no copy of a table that 23a1ea9f has damaged, and neither does a later restore of its backup. --control uses only the tested binary."""
# requires: 23a1ea9f
import contextlib
import json

from harness import require_condition
from reproduction import run_reproduction
from upgrades_support import start_previous_release, upgrade_stopped_cluster, use_binary

RELEASE = "RANGEFILL_RELEASED_BINARY"
DAMAGED_KEY = "has keys: PRIMARY (id), by_shop_and_code (shop)"


def list_unverified_tables(cluster):
    return json.loads(cluster.run_command("cluster", "status", "--json"))["unverified_tables"]


def reproduce_bug(cluster, is_control):
    url = f"file://{cluster.temporary_directory}/backups"
    root = cluster.start_with_database() if is_control else start_previous_release(cluster, variable_name=RELEASE)
    root.run_sql("CREATE TABLE items (id INT PRIMARY KEY, shop INT, code INT, price FLOAT(8,2), UNIQUE KEY by_shop_and_code (shop, code))", "INSERT INTO items VALUES (1, 1, 1, 19.99)",
                 "ALTER TABLE items DROP code, ADD code INT NOT NULL DEFAULT 1 AFTER shop", "ALTER TABLE items MODIFY price DOUBLE(8,2)", "CREATE TABLE copied LIKE items")
    with contextlib.nullcontext() if is_control else use_binary(cluster, RELEASE):
        cluster.run_command("backup", "create", "--to", url)
        cluster.run_command("backup", "restore", "--from", url, "--table", "d.items", "--as", "d.restored_before")
    root.run_sql("DROP TABLE items")
    if not is_control:
        upgrade_stopped_cluster(cluster, RELEASE, must_finalize=False)
    outputs = []

    def finalize_upgrade():
        process = cluster.try_command("cluster", "finalize-upgrade")
        outputs.append(process.stderr)
        return process.returncode == 0

    require_condition(finalize_upgrade, "a successful finalize-upgrade")
    restore = cluster.try_command("backup", "restore", "--from", url, "--table", "d.items", "--as", "d.restored_after")
    restore.check_returncode()
    for table, output in (("copied", outputs[-1]), ("restored_before", outputs[-1]), ("restored_after", restore.stderr)):
        yield f"d.{table} is named: {not is_control}", output, (f"d.{table} {DAMAGED_KEY}" in output) == is_control
    require_condition(lambda: not any(table["is_pending"] for table in list_unverified_tables(cluster)), "the end of the verification")
    invalid_tables, expected = sorted(table["table"] for table in list_unverified_tables(cluster)), ["d.restored_after", "d.restored_before"] * (not is_control)
    yield f"unrounded values in {expected}", invalid_tables, invalid_tables != expected


run_reproduction(reproduce_bug)
