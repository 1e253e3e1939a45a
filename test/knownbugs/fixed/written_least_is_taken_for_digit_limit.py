"""ALTER TABLE removes a LEAST(places, 4) that the user wrote, so a generated column gets other values. --control writes LEAST(4, places)."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    count = "LEAST(4, places)" if is_control else "LEAST(places, 4)"
    root.run_sql(f"CREATE TABLE t (id INT PRIMARY KEY, n INT, d INT, places INT, share DECIMAL(20,10) AS (ROUND(n / d, {count})) STORED)",
                 "INSERT INTO t (id, n, d, places) VALUES (1, 2, 3, 8)", "ALTER TABLE t MODIFY n DECIMAL(10,3)",
                 "INSERT INTO t (id, n, d, places) VALUES (2, 2, 3, 8)")
    yield compare_result(root, "SELECT share FROM t ORDER BY id", "0.6667000000 | 0.6667000000")
    definition = root.run_sql("SHOW CREATE TABLE t").rows[0][1].lower().replace(" ", "").replace("`", "")
    yield f"a definition with {count}", definition[definition.index("share"):][:90], count.lower().replace(" ", "") not in definition


run_reproduction(reproduce_bug)
