"""Under 23a1ea9f, a change of FLOAT(M,D) to DOUBLE(M,D) leaves unrounded values. An upgrade names neither them nor orphans.

--control writes the rounded value after the ALTER TABLE, and keeps the parent row.
"""
# requires: 23a1ea9f
import json

from harness import require_condition
from reproduction import run_reproduction
from upgrades_support import start_previous_release, upgrade_stopped_cluster

ALTERATION = "ALTER TABLE prices MODIFY price DOUBLE(8,2)"
VIOLATIONS = ["row id=2: column price", "the row 7 has no parent"]


def list_unverified_tables(cluster):
    return json.loads(cluster.run_command("cluster", "status", "--json")).get("unverified_tables", [])


def reproduce_bug(cluster, is_control):
    root = start_previous_release(cluster, variable_name="RANGEFILL_RELEASED_BINARY")
    root.run_sql("CREATE TABLE prices (id INT PRIMARY KEY, code INT UNIQUE, price FLOAT(8,2))", "INSERT INTO prices VALUES (1, 1, 0.5), (2, 2, 19.99), (3, 3, 1)",
                 "CREATE TABLE offers (id INT PRIMARY KEY, code INT, FOREIGN KEY (code) REFERENCES prices (code))", "INSERT INTO offers VALUES (6, 1), (7, 3), (8, NULL)")
    if not is_control:
        root.run_sql(ALTERATION, "SET foreign_key_checks = 0", "DELETE FROM prices WHERE id = 3")
    else:
        root.run_sql(ALTERATION, "UPDATE prices SET price = 19.99 WHERE id = 2")
    root = upgrade_stopped_cluster(cluster, "RANGEFILL_RELEASED_BINARY", must_finalize=False)
    require_condition(lambda: cluster.try_command("cluster", "finalize-upgrade").returncode == 0, "a successful finalize-upgrade")
    require_condition(lambda: not any(table["is_pending"] for table in list_unverified_tables(cluster)), "the end of the verification")
    violations, expected = [text for table in list_unverified_tables(cluster) for text in table["violations"]], VIOLATIONS * (not is_control)
    yield f"only {expected}", violations, len(violations) != len(expected) or not all(text in str(violations) for text in expected)


run_reproduction(reproduce_bug)
