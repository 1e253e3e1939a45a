"""An `import` command of 23a1ea9f that is running during finalize-upgrade never exits, although its job succeeds.

--control leaves out finalize-upgrade.
"""
# requires: 23a1ea9f
import os
import subprocess

from claims_support import set_node_settings, wait_for_job
from harness import require_condition, wait_until
from reproduction import run_reproduction
from upgrades_support import set_row_limit, start_previous_release, upgrade_nodes

RELEASE = "RANGEFILL_RELEASED_BINARY"


def reproduce_bug(cluster, is_control):
    set_node_settings(checkpoint_rows=500, lease_ttl="3s")
    root = start_previous_release(cluster, variable_name=RELEASE)
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)")
    set_row_limit(cluster, 200)
    path, log_path = cluster.temporary_directory / "t.csv", cluster.temporary_directory / "import.log"
    path.write_text("".join(f"{row_id}\n" for row_id in range(30000)))
    with open(log_path, "w") as log_file:
        process = subprocess.Popen([os.environ[RELEASE], "import", "--dir", cluster.directory, "--table", "d.t", f"file://{path}"], stdout=log_file, stderr=log_file)
    try:
        wait_for_job(cluster, 1, lambda job: job["phase"] == "scan")
        upgrade_nodes(cluster, *sorted(cluster.list_node_names()))
        if not is_control:
            require_condition(lambda: cluster.try_command("cluster", "finalize-upgrade").returncode == 0, "a successful finalize-upgrade")
        set_row_limit(cluster, 0)
        job = wait_for_job(cluster, 1, lambda job: False)
        has_exited = wait_until(lambda: process.poll() is not None, 20)
        yield "the command exits within 20 s of its job's end", f"job: {job['state']}; exit status {process.poll()}; {log_path.read_text()[-400:]}", not has_exited
    finally:
        process.kill()


run_reproduction(reproduce_bug)
