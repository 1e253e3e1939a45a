"""A unique key that 23a1ea9f has shortened stays so after an upgrade, which only names it, so REPLACE deletes another row.

--control runs the ALTER TABLE after the upgrade.
"""
# requires: 23a1ea9f
from connectors_support import compare_result
from reproduction import run_reproduction
from upgrades_support import start_previous_release, upgrade_stopped_cluster

RELEASE = "RANGEFILL_RELEASED_BINARY"
ALTERATION = "ALTER TABLE items DROP code, ADD code INT NOT NULL DEFAULT 1 AFTER shop"


def reproduce_bug(cluster, is_control):
    root = start_previous_release(cluster, variable_name=RELEASE)
    root.run_sql("CREATE TABLE items (id INT PRIMARY KEY, shop INT, code INT, UNIQUE KEY (shop, code))", "INSERT INTO items VALUES (1, 1, 1)", *[ALTERATION] * (not is_control))
    root = upgrade_stopped_cluster(cluster, RELEASE)
    root.run_sql(*[ALTERATION] * is_control, "REPLACE INTO items VALUES (2, 1, 2)")
    yield compare_result(root, "SELECT * FROM items ORDER BY id", "1,1,1 | 2,1,2", accepts_error=False)


run_reproduction(reproduce_bug)
