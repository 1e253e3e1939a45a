"""Before finalize-upgrade, ALTER TABLE stores the wrong values of 23a1ea9f. --control starts with the binary under test."""
# requires: slow 23a1ea9f
from connectors_support import compare_result
from reproduction import run_reproduction
from upgrades_support import start_previous_release, upgrade_stopped_cluster

RELEASE_VARIABLE = "RANGEFILL_RELEASED_BINARY"


def reproduce_bug(cluster, is_control):
    if is_control:
        root = cluster.start_with_database()
    else:
        start_previous_release(cluster, variable_name=RELEASE_VARIABLE)
        root = upgrade_stopped_cluster(cluster, RELEASE_VARIABLE, must_finalize=False)
    root.run_sql("CREATE TABLE t (x DOUBLE(10,2), y INT)", "INSERT INTO t VALUES (1.5, 2)", "ALTER TABLE t MODIFY y VARCHAR(20)", "ALTER TABLE t MODIFY x VARCHAR(20)")
    yield compare_result(root, "SELECT * FROM t", "1.50,2", accepts_error=False)


run_reproduction(reproduce_bug)
