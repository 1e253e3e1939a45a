"""Under 23a1ea9f, DROP c, ADD c removes c from its keys. After an upgrade, the key is neither repaired nor named, so REPLACE deletes another row.

--control runs the ALTER TABLE after the upgrade.
"""
# requires: 23a1ea9f
from reproduction import run_reproduction
from upgrades_support import start_previous_release, upgrade_stopped_cluster

ALTERATION = "ALTER TABLE items DROP code, ADD code INT NOT NULL DEFAULT 1 AFTER shop"
KEY_NAME = "by_shop_and_code"
EXPECTED_ROWS = "1,1,1 | 2,1,2"


def reproduce_bug(cluster, is_control):
    root = start_previous_release(cluster, variable_name="RANGEFILL_RELEASED_BINARY")
    root.run_sql(f"CREATE TABLE items (id INT PRIMARY KEY, shop INT, code INT, UNIQUE KEY {KEY_NAME} (shop, code))", "INSERT INTO items VALUES (1, 1, 1)")
    if not is_control:
        root.run_sql(ALTERATION)
    root = upgrade_stopped_cluster(cluster, "RANGEFILL_RELEASED_BINARY", must_finalize=False)
    if is_control:
        root.run_sql(ALTERATION)
    replacement = root.try_statement("REPLACE INTO items VALUES (2, 1, 2)")
    warnings = root.run_sql("SHOW WARNINGS")
    is_named = KEY_NAME in f"{cluster.run_command('cluster', 'status')}{replacement.error_message}{warnings}"
    rows = str(root.run_sql("SELECT * FROM items ORDER BY id"))
    yield f"{EXPECTED_ROWS}, or a message that names {KEY_NAME}", f"{rows}, is_named={is_named}", rows != EXPECTED_ROWS and not is_named


run_reproduction(reproduce_bug)
