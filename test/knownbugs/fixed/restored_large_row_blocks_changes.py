"""A row above 16 MiB that a dump has restored fails later changes of its table. --control restores a smaller row."""
from connectors_support import compare_result
from harness import require_condition, start_thread
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, n INT, body LONGTEXT, note TEXT)", "SET @OLD_TIME_ZONE = @@TIME_ZONE, SQL_MODE = 'NO_AUTO_VALUE_ON_ZERO'",
                 f"INSERT INTO t VALUES (1, 1, REPEAT('x', (16 << 20) - 2000), REPEAT('y', {1000 if is_control else 4000}))", "SET SQL_MODE = DEFAULT")
    for statement in ("ALTER TABLE t MODIFY n VARCHAR(9)", "UPDATE t SET id = 2"):
        yield compare_result(root, statement, "OK", accepts_error=False)
    # The job waits for the row limit, so the gateway copies the row too.
    root.run_sql("INSERT INTO t (id) VALUES (3), (4), (5), (6), (7), (8)", "SET GLOBAL index_build_max_rows_per_second = 1")
    rewrite = start_thread(cluster.open_connection().try_statement, "ALTER TABLE t MODIFY n BIGINT")
    require_condition(lambda: rewrite.done() or root.run_sql("SELECT 1 FROM rangefill.jobs WHERE state = 'running' AND phase = 'scan'").rows, "the scan of the rewrite")
    yield compare_result(root, "UPDATE t SET id = 9, n = 7 WHERE id IN (1, 2)", "OK", accepts_error=False)
    root.run_sql("SET GLOBAL index_build_max_rows_per_second = 0")
    yield "OK for the second rewrite", str(rewrite.result()), rewrite.result().error_code is not None
    yield compare_result(root, "SELECT id, n, LENGTH(body) FROM t WHERE n IS NOT NULL", f"9,7,{(16 << 20) - 2000}", accepts_error=False)


run_reproduction(reproduce_bug)
