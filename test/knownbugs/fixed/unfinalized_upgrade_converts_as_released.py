"""Before finalize-upgrade, ALTER TABLE stores the wrong values of 23a1ea9f instead of failing. --control starts with the binary under test."""
# requires: 23a1ea9f
from reproduction import run_reproduction
from upgrades_support import start_previous_release

CHANGE = "ALTER TABLE t MODIFY x VARCHAR(20)"


def reproduce_bug(cluster, is_control):
    if is_control:
        cluster.start_with_database()
    else:
        start_previous_release(cluster, variable_name="RANGEFILL_RELEASED_BINARY")
        cluster.run_command("cluster", "upgrade", "--binary", cluster.binary)
    root = cluster.open_connection()
    root.run_sql("CREATE TABLE t (x DOUBLE(10,2), y INT)", "INSERT INTO t VALUES (1.5, 2)", "ALTER TABLE t MODIFY y VARCHAR(20)")
    if not is_control:
        result = root.try_statement(CHANGE)
        yield "an error that names finalize-upgrade", result.error_message, "finalize-upgrade" not in result.error_message
        cluster.run_command("cluster", "finalize-upgrade")
    actual = str(root.run_sql(CHANGE, "SELECT * FROM t"))
    yield "1.50,2", actual, actual != "1.50,2"


run_reproduction(reproduce_bug)
