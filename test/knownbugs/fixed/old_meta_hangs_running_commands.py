"""A running import and a running backup create never exit after accept-old-meta. --control restarts the meta nodes on their current directories."""
import shutil
import time

from harness import insert_rows, require_condition, start_thread
from operator_support import start_command, wait_for_exit
from reproduction import META_NAMES, run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE orders (id INT PRIMARY KEY)", "CREATE TABLE customers (id INT PRIMARY KEY)", "SET GLOBAL index_build_max_rows_per_second = 100")
    insert_rows(root, "orders", 20000, str)
    path = cluster.temporary_directory / "customers.csv"
    path.write_text("id\n" + "".join(f"{row_id}\n" for row_id in range(20000)))
    cluster.copy_meta_directories()
    root.run_sql("CREATE TABLE notes (id INT PRIMARY KEY)")
    processes = {"import": start_command(cluster, "import", "--table", "d.customers", path),
                 "backup create": start_command(cluster, "backup", "create", "--to", f"file://{cluster.temporary_directory}/backups")}
    try:
        time.sleep(3)
        cluster.kill_nodes(*META_NAMES)
        for name in [] if is_control else META_NAMES:
            shutil.rmtree(cluster.get_data_directory(name))
            (cluster.temporary_directory / name).rename(cluster.get_data_directory(name))
        startup = start_thread(cluster.try_start_nodes)
        if not is_control:
            require_condition(lambda: cluster.try_command("cluster", "accept-old-meta").returncode == 0, "exit status 0 of accept-old-meta")
        startup.result()
        require_condition(lambda: str(cluster.try_sql("SET GLOBAL index_build_max_rows_per_second = 0")) == "OK", "a serving gateway")
        for name, process in processes.items():
            exit_status, _ = wait_for_exit(process, 40)
            yield f"`{name}` exits", f"exit_status={exit_status} within 40 s", exit_status is None
    finally:
        for process in processes.values():
            process.kill()


run_reproduction(reproduce_bug)
