"""A gateway dies just after it has acknowledged an update of 30,000 indexed rows. Statements with LIMIT 1 on another gateway must finish once its locks have expired (3 s).

--control kills the gateway 10 s later, when it has resolved its locks."""
# requires: slow
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction

UPDATED_ROW_COUNT = 30000


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database("--gateways", "2")
    connection.run_sql("CREATE TABLE tasks (id INT PRIMARY KEY, state INT, KEY by_state (state))")
    insert_rows(connection, "tasks", UPDATED_ROW_COUNT + 10, lambda row_id: f"{row_id},0")
    cluster.open_connection(1).run_sql(f"UPDATE tasks SET state = 1 WHERE id <= {UPDATED_ROW_COUNT}")
    time.sleep(10 if is_control else 0)
    cluster.kill_nodes("gateway-2")
    time.sleep(3)

    def time_statement(statement):
        start_time = time.monotonic()
        return statement, cluster.open_connection().try_statement(statement), time.monotonic() - start_time

    statements = ["SELECT MIN(state) FROM tasks", "SELECT id FROM tasks WHERE state = 0 LIMIT 1", "UPDATE tasks SET state = 2 ORDER BY state LIMIT 1"]
    for future in [start_thread(time_statement, statement) for statement in statements]:
        statement, result, seconds = future.result()
        yield f"`{statement}` succeeds within 20 s", f"{result} after {seconds:.1f} s", seconds > 20 or bool(result.error_code)


run_reproduction(reproduce_bug)
