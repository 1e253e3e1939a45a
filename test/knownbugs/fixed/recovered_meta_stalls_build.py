"""After recover-meta, a worker keeps a `job pause` that the survivor has missed, so the running build never continues. --control does not pause the survivor."""
# requires: slow
import json

from harness import insert_rows, start_thread, wait_until
from operator_support import recover_meta, retry_refused_recovery, select_survivor
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE orders (id INT PRIMARY KEY, code INT)", "SET GLOBAL index_build_max_rows_per_second = 1000")
    insert_rows(root, "orders", 40000, lambda row_id: f"{row_id}, {row_id}")
    start_thread(cluster.open_connection().try_statement, "CREATE INDEX by_code ON orders (code)")
    survivor_name = select_survivor(cluster, is_paused=not is_control)
    cluster.run_command("job", "pause")
    recover_meta(cluster, survivor_name)
    cluster.try_start_nodes()
    cluster.run_command("job", "resume")
    cluster.open_connection().run_sql("SET GLOBAL index_build_max_rows_per_second = 0")
    is_finished = wait_until(lambda: json.loads(cluster.run_command("job", "list", "--json"))[0]["state"] == "public", 60)
    job = json.loads(cluster.run_command("job", "list", "--json"))[0]
    yield "the build ends within 60 s of `job resume`", f"is_finished={is_finished}, state={job['state']}, wait_reason={job['wait_reason']!r}", not is_finished


run_reproduction(retry_refused_recovery(reproduce_bug))
