"""Views that format 6 stored keep their meaning, dump safely, and can be dropped. --control creates them with the binary under test."""
# requires: 23a1ea9f mariadb-dump
import os

from connectors_support import dump_database, restore_dump
from reproduction import run_reproduction

CHAIN_LENGTH = 30
SETUP = [
    "CREATE TABLE invoices (id INT PRIMARY KEY, tenant INT)", "INSERT INTO invoices VALUES (1, 10), (2, 20)",
    "CREATE TABLE members (tenant INT, login TEXT)", "INSERT INTO members VALUES (10, 'a\r\nb')",
    "CREATE VIEW own AS SELECT id + 1 FROM d.invoices\nWHERE tenant IN (SELECT tenant FROM d.members WHERE login = 'a\r\nb' AND id < 2)",
    "CREATE VIEW joined AS SELECT * FROM invoices NATURAL JOIN members",
    "CREATE DATABASE deep", *[f"CREATE VIEW deep.v{level} AS SELECT 1 AS x" for level in range(CHAIN_LENGTH + 1)],
    *[f"CREATE OR REPLACE VIEW deep.v{level} AS SELECT (SELECT x FROM deep.v{level - 1}){' + 1' * 19000} AS x" for level in range(CHAIN_LENGTH, 0, -1)],
    "ALTER TABLE members ADD id INT DEFAULT 7",
]


def reproduce_bug(cluster, is_control):
    new_binary = cluster.binary
    if not is_control:
        cluster.binary = os.environ["RANGEFILL_RELEASED_BINARY"]
    cluster.start_with_database().run_sql(*SETUP)
    if not is_control:
        cluster.binary = new_binary
        cluster.stop_nodes()
        cluster.start_nodes()
    root, dump = cluster.open_connection(), dump_database(cluster, "d")
    dump.check_returncode()
    error = restore_dump(cluster, dump.stdout, "copied")
    yield "the dump restores", error or "restored", bool(error)
    root.run_sql("ALTER TABLE members RENAME COLUMN tenant TO account")
    for statement, expected in [
        ("SELECT `id + 1` FROM copied.own", "2"), ("SELECT id FROM copied.joined", "1"), ("SELECT * FROM own", "error 1356"), ("SELECT * FROM joined", "error 1356"),
        (f"SELECT x FROM deep.v{CHAIN_LENGTH}", "error 1436"), ("SELECT COUNT(*) FROM information_schema.columns WHERE table_name = 'invoices'", "4"),
        (f"DROP VIEW deep.v{CHAIN_LENGTH}", "OK"), ("DROP DATABASE deep", "OK"),
    ]:
        result = root.try_statement(statement)
        actual = f"error {result.error_code}" if result.error_code else str(result)
        yield f"{expected} for `{statement}`", actual, actual != expected


run_reproduction(reproduce_bug)
