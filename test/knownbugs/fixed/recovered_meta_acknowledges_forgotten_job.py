"""After recover-meta, an import and a CREATE UNIQUE INDEX that the survivor has missed report the success of later jobs with their ids.

--control does not pause the survivor.
"""
# requires: slow
import json
import time

from harness import insert_rows, require_condition, start_thread
from operator_support import recover_meta, retry_refused_recovery, select_survivor, start_command, wait_for_exit
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    for table in ("customers", "accounts", "orders"):
        root.run_sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, code INT)")
    insert_rows(root, "orders", 500, lambda row_id: f"{row_id}, {row_id}")
    path = cluster.temporary_directory / "customers.csv"
    path.write_text("id,code\n1,1\n2,2\n")
    # The jobs stay queued, so no schema change shows the stores that the survivor is behind.
    cluster.run_command("cluster", "stop-node", "worker-1")
    survivor_name = select_survivor(cluster, is_paused=not is_control)
    importer = start_command(cluster, "import", "--table", "d.customers", path)
    try:
        build = start_thread(root.try_statement, "CREATE UNIQUE INDEX by_code ON accounts (code)")
        require_condition(lambda: len(json.loads(cluster.run_command("job", "list", "--json")) or []) == 2, "two queued jobs")
        time.sleep(0.1)
        recover_meta(cluster, survivor_name)
        cluster.try_start_nodes()
        connection = cluster.open_connection()
        connection.run_sql("CREATE INDEX first_index ON orders (code)", "CREATE INDEX second_index ON orders (code, id)")
        exit_status, output = wait_for_exit(importer, 15)
    finally:
        importer.kill()
    row_count = str(connection.run_sql("SELECT COUNT(*) FROM customers"))
    yield "2 rows, or a failed import", f"exit status {exit_status} ({output}), row_count={row_count}", exit_status == 0 and row_count != "2"
    build_result = str(build.result(timeout=15))
    duplicate_result = str(connection.try_statement("INSERT INTO accounts VALUES (1, 7), (2, 7)"))
    yield "error 1062, or a failed CREATE UNIQUE INDEX", f"CREATE UNIQUE INDEX: {build_result}; duplicate INSERT: {duplicate_result}", build_result == duplicate_result == "OK"


run_reproduction(retry_refused_recovery(reproduce_bug))
