"""Before finalize-upgrade, CREATE VIEW refuses a query that 23a1ea9f runs, and accepts one that it rejects. --control uses neighbouring forms."""
# requires: 23a1ea9f
from reproduction import run_reproduction
from upgrades_support import start_previous_release, upgrade_nodes, use_binary

VARIABLE_NAME = "RANGEFILL_RELEASED_BINARY"


def reproduce_bug(cluster, is_control):
    root = start_previous_release(cluster, variable_name=VARIABLE_NAME)
    grouped = "SELECT category FROM d.o GROUP BY category HAVING SUM((SELECT u.id FROM d.u WHERE u.id = o.user_id)) > 0"
    if is_control:
        grouped = "SELECT category FROM d.o GROUP BY category HAVING SUM(user_id) > (SELECT MIN(id) - 1 FROM d.u)"
    root.run_sql("CREATE TABLE u (id INT PRIMARY KEY, name VARCHAR(9))", "CREATE TABLE o (id INT PRIMARY KEY, user_id INT, category INT)",
                 "INSERT INTO u VALUES (1, ' a')", "INSERT INTO o VALUES (1, 1, 1)", f"CREATE VIEW earlier AS {grouped}", "SELECT * FROM earlier")
    upgrade_nodes(cluster, "gateway-1")
    creation = cluster.try_sql(f"CREATE VIEW d.later AS {grouped}")
    yield "OK for a view that 23a1ea9f creates and reads", str(creation), creation.error_code is not None
    pattern = "'^ *'" if is_control else "CONCAT('^', ' *')"
    creation = cluster.try_sql(f"CREATE VIEW d.trimmed AS SELECT REGEXP_REPLACE(name, {pattern}, '') AS name FROM d.u")
    with use_binary(cluster, VARIABLE_NAME):
        upgrade_nodes(cluster, "gateway-1")
    result = cluster.try_sql("SELECT name FROM d.trimmed")
    yield "a refused CREATE VIEW, or a readable view", f"{creation}, and then {result}", creation.error_code is None and str(result) != "a"


run_reproduction(reproduce_bug)
