"""After an upgrade, the dump of a table whose generated column rounds a quotient exits 0 and does not restore. --control rounds to the quotient's scale."""
# requires: 23a1ea9f
from connectors_support import dump_database, restore_dump
from reproduction import run_reproduction
from upgrades_support import start_previous_release, upgrade_stopped_cluster


def reproduce_bug(cluster, is_control):
    root = start_previous_release(cluster, variable_name="RANGEFILL_RELEASED_BINARY")
    root.run_sql(f"CREATE TABLE t (id INT PRIMARY KEY, n INT, d INT, share DECIMAL(12,6) AS (ROUND(n / d, {4 if is_control else 6})) STORED, UNIQUE (share))",
                 "INSERT INTO t (id, n, d) VALUES (1, 2, 3)", f"INSERT INTO t (id, n, d) VALUES (2, {600 if is_control else 6667}, 10000)")
    upgrade_stopped_cluster(cluster, "RANGEFILL_RELEASED_BINARY")
    dump = dump_database(cluster, "d")
    message = restore_dump(cluster, dump.stdout, "restored") if dump.returncode == 0 else ""
    yield "a dump that fails, or one that restores", f"exit status {dump.returncode}, {message or 'no error of the restore'}", message != ""


run_reproduction(reproduce_bug)
