"""accept-old-disk always fails if the copies were taken while a job filled a table that has a foreign key. No table can be read again.

--control leaves out the foreign key.
"""
# requires: slow
import shutil
import subprocess
import time

from harness import insert_rows, require_condition, start_thread, wait_until
from operator_support import STORE_NAMES, copy_directories
from reproduction import run_reproduction
from upgrades_support import set_row_limit


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    foreign_key = "" if is_control else ", FOREIGN KEY (parent_id) REFERENCES parent (id)"
    root.run_sql("CREATE TABLE unrelated (id INT PRIMARY KEY)", "INSERT INTO unrelated VALUES (7)", "CREATE TABLE parent (id INT PRIMARY KEY)", "INSERT INTO parent VALUES (1)",
                 f"CREATE TABLE child (id INT PRIMARY KEY, parent_id INT{foreign_key})")
    insert_rows(root, "child", 3000, lambda row_id: f"{row_id}, 1")
    set_row_limit(cluster, 300)
    start_thread(root.try_statement, "ALTER TABLE child FORCE")
    time.sleep(3)
    copy_directories(cluster, STORE_NAMES)
    set_row_limit(cluster, 0)
    require_condition(lambda: not cluster.open_connection().run_sql("SELECT 1 FROM rangefill.jobs WHERE state <> 'succeeded'").rows, "only successful jobs")
    time.sleep(2)
    cluster.stop_nodes()
    for name in STORE_NAMES:
        shutil.rmtree(cluster.get_data_directory(name))
        subprocess.run(["cp", "-a", cluster.temporary_directory / name, cluster.get_data_directory(name)], check=True)
    start_thread(cluster.try_command, "cluster", "start")
    require_condition(lambda: all("runs on an old copy" in (cluster.directory / "logs" / f"{name}.log").read_text() for name in STORE_NAMES), "three refusals")
    for _ in range(3):
        process = cluster.try_command("cluster", "accept-old-disk", *STORE_NAMES, timeout_seconds=30)
        if process.returncode == 0:
            break
    yield "exit status 0 of accept-old-disk", f"exit status {process.returncode}: {process.stderr.strip()[-170:]}", process.returncode != 0
    wait_until(lambda: cluster.try_sql("SELECT * FROM d.unrelated", timeout_seconds=3).error_code is None, 12)
    rows = cluster.try_sql("SELECT * FROM d.unrelated", timeout_seconds=3)
    yield "the unrelated table has the row 7", rows, str(rows) != "7"
    result = cluster.try_sql("SELECT COUNT(*) FROM d.child", timeout_seconds=3)
    yield "error 1146 for the former name of the incomplete table", result, result.error_code != 1146


run_reproduction(reproduce_bug)
