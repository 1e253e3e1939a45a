"""Without a fault, transactions beside index changes get 1213 on a busy host, because the default schema lease of 10 s expires.

The nodes run at nice 19 on one core, beside two busy loops. The result depends on scheduling. --control leaves the scheduling unchanged.
"""
# requires: timing
import collections
import contextlib
import os
import pathlib
import subprocess
import threading

from harness import insert_rows, start_thread
from reproduction import run_reproduction

WRITER_COUNT, LOAD_SECONDS, CONTROL_SECONDS = 32, 200, 30


def reproduce_bug(cluster, is_control):
    root, core = cluster.start_with_database(), max(os.sched_getaffinity(0))
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, amount INT)")
    insert_rows(root, "t", WRITER_COUNT, lambda row_id: f"{row_id}, 0")
    connections, stop_event, error_codes, conflicts = [cluster.open_connection() for _ in range(WRITER_COUNT)], threading.Event(), [], []
    for name in [] if is_control else cluster.list_node_names():
        for task in pathlib.Path(f"/proc/{cluster.get_pid(name)}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(task.name), {core})
                os.setpriority(os.PRIO_PROCESS, int(task.name), 19)

    def write_rows(connection, row_id):
        while not stop_event.is_set():
            for statement in ("BEGIN", f"UPDATE t SET amount = amount + 1 WHERE id = {row_id}", "COMMIT"):
                if (result := connection.try_statement(statement)).error_code is not None:
                    connection.try_statement("ROLLBACK")
                    break
            error_codes.append(result.error_code)
            if result.error_code == 1213:
                conflicts.append(result)
                stop_event.set()

    def change_indexes():
        while not stop_event.is_set():
            root.try_statement("CREATE INDEX by_amount ON t (amount)")
            root.try_statement("DROP INDEX by_amount ON t")
    busy_loops = [subprocess.Popen(["taskset", "-c", str(core), "timeout", str(LOAD_SECONDS + 10), "sh", "-c", "while :; do :; done"]) for _ in range(0 if is_control else 2)]
    futures = [start_thread(change_indexes), *(start_thread(write_rows, connection, index + 1) for index, connection in enumerate(connections))]
    stop_event.wait(CONTROL_SECONDS if is_control else LOAD_SECONDS)
    stop_event.set()
    for process in busy_loops:
        process.terminate()
    for future in futures:
        future.result()
    yield "no error 1213", f"transactions by error code: {dict(collections.Counter(error_codes))} {conflicts[0] if conflicts else ''}", bool(conflicts)


run_reproduction(reproduce_bug)
