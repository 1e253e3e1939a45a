"""Tables of 23a1ea9f reject a RENAME TABLE and an instant ADD COLUMN after the upgrade. --control creates them with the binary under test."""
# requires: 23a1ea9f
import os

from reproduction import run_reproduction

SETUP = [
    "CREATE TABLE live (a INT, CHECK (a > 0))", "CREATE TABLE shadow LIKE live", "ALTER TABLE shadow ADD CHECK (a < 9)",
    "CREATE TABLE users (id INT PRIMARY KEY, email VARCHAR(191), UNIQUE KEY (email(191)))",
    "CREATE TABLE options (name VARCHAR(191), PRIMARY KEY (name(191)))",
]
STATEMENTS = ["RENAME TABLE live TO retired, shadow TO live", "ALTER TABLE users ADD b INT, ALGORITHM=INSTANT", "ALTER TABLE options ADD b INT, ALGORITHM=INSTANT"]


def reproduce_bug(cluster, is_control):
    new_binary = cluster.binary
    if not is_control:
        cluster.binary = os.environ["RANGEFILL_RELEASED_BINARY"]
    cluster.start_with_database().run_sql(*SETUP)
    if cluster.binary != new_binary:
        cluster.binary = new_binary
        cluster.stop_nodes()
        cluster.start_nodes()
    root = cluster.open_connection()
    for statement in STATEMENTS:
        result = root.try_statement(statement)
        yield f"OK for `{statement}`, as in MySQL and 23a1ea9f", str(result), result.error_code is not None


run_reproduction(reproduce_bug)
