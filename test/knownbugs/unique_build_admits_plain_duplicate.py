"""During the scan of a UNIQUE build, an INSERT of an existing value succeeds, and the whole build then rolls back.

--control inserts a new value twice. The second INSERT is rejected, and the build succeeds.
"""

from harness import insert_rows, require_condition, start_thread
from reproduction import run_reproduction

ROW_COUNT = 20000


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, a INT NOT NULL)")
    insert_rows(root, "t", ROW_COUNT, lambda row_id: f"{row_id}, {row_id}")
    root.run_sql(f"SET GLOBAL index_build_max_rows_per_second = {ROW_COUNT // 200}")
    build = start_thread(cluster.open_connection(timeout_seconds=300).try_statement, "CREATE UNIQUE INDEX u ON t (a)")
    require_condition(lambda: root.run_sql("SELECT id FROM rangefill.jobs WHERE phase = 'scan'").rows, "a job in phase=scan")
    value = -5 if is_control else ROW_COUNT
    if is_control:
        root.run_sql(f"INSERT INTO t VALUES ({ROW_COUNT + 1}, {value})")
    write = root.try_statement(f"INSERT INTO t VALUES ({ROW_COUNT + 2}, {value})")
    root.run_sql("SET GLOBAL index_build_max_rows_per_second = 0")
    yield "INSERT: error 1062; build: OK", f"INSERT: {write}; build: {build.result()}", write.error_code is None


run_reproduction(reproduce_bug)
