"""Before finalize-upgrade, CREATE VIEW accepts syntax that 23a1ea9f lacks. After going back, the view is unreadable and the database cannot be dumped.

--control creates only the views that 23a1ea9f can read.
"""
# requires: 23a1ea9f mariadb-dump
import subprocess

from reproduction import run_reproduction
from upgrades_support import start_previous_release, upgrade_nodes, use_binary

VARIABLE_NAME = "RANGEFILL_RELEASED_BINARY"
# Each query returns 7.
EARLIER_QUERIES = (
    "SELECT CAST(JSON_VALUE(document, '$.a') AS SIGNED) FROM t",
    "SELECT JSON_VALUE(document, '$.a' RETURNING CHAR(512)) FROM t",
    "SELECT 7 FROM t WHERE RAND() < 1",
    "SELECT DAY(STR_TO_DATE('2024-01-07', '%Y-%m-%d'))",
    "SELECT REGEXP_REPLACE('007', '^0+', '')",
    "SELECT a FROM JSON_TABLE('[7]', '$[*]' COLUMNS (a VARCHAR(9) PATH '$')) j",
    "SELECT 6 + EXISTS (SELECT 1 FROM t)",
    "SELECT 7 FROM t GROUP BY id HAVING COUNT(*) = (SELECT COUNT(*) FROM t u WHERE u.id = t.id)",
    "SELECT 7 FROM t GROUP BY id HAVING SUM(amount) = (SELECT MAX(amount) FROM t)",
    "SELECT amount FROM t HAVING (SELECT MAX(u.amount) FROM t u WHERE u.amount = t.amount) = 7",
    "SELECT SUM(amount) AS total FROM t GROUP BY id HAVING total >= (SELECT SUM(u.amount) AS x FROM t u GROUP BY u.id HAVING x > 0 AND id > 0 ORDER BY x LIMIT 1)",
)
LATER_QUERIES = (
    "SELECT JSON_VALUE(document, '$.a' RETURNING SIGNED) FROM t",
    "SELECT 7 FROM t WHERE RAND(1) < 1",
    "SELECT DAY(STR_TO_DATE('2024 01 0', '%x %v %w'))",
    "SELECT REGEXP_REPLACE('007', '^0*', '')",
    "SELECT a FROM JSON_TABLE('[7]', '$[*]' COLUMNS (a VARCHAR(9) COLLATE utf8mb4_bin PATH '$')) j",
    "SELECT 7 FROM t HAVING EXISTS (SELECT 1 FROM t u WHERE u.amount = t.amount)",
    "SELECT 7 FROM t HAVING (SELECT 7 AS x FROM (SELECT 1) u HAVING x = amount) = 7",
)


def reproduce_bug(cluster, is_control):
    root = start_previous_release(cluster, variable_name=VARIABLE_NAME)
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, amount INT, document JSON)", """INSERT INTO t VALUES (1, 7, '{"a": 7}')""")
    upgrade_nodes(cluster, "gateway-1")
    root = cluster.open_connection()
    root.run_sql("USE d")
    queries = EARLIER_QUERIES + (() if is_control else LATER_QUERIES)
    creations = [root.try_statement(f"CREATE VIEW v{index} (a) AS {query}") for index, query in enumerate(queries)]
    with use_binary(cluster, VARIABLE_NAME):
        upgrade_nodes(cluster, "gateway-1")
    for index, (query, creation) in enumerate(zip(queries, creations, strict=True)):
        result = cluster.try_sql(f"SELECT a FROM d.v{index}")
        is_refused = query in LATER_QUERIES and "requires cluster version 7" in str(creation)
        yield f"the value 7 under 23a1ea9f, or the gate's error for later syntax: {query}", f"{creation}, and then {result}", not is_refused and str(result) != "7"
    host, port = cluster.sql_addresses[0].split(":")
    dump = subprocess.run(["mariadb-dump", "-h", host, "-P", port, "-uroot", f"-p{cluster.get_root_password()}", "--single-transaction", "d"], capture_output=True, text=True)
    yield "a dump under 23a1ea9f", f"exit status {dump.returncode} {dump.stderr[-200:]}", dump.returncode != 0


run_reproduction(reproduce_bug)
