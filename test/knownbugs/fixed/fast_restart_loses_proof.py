"""A node that a supervisor restarts at once after a crash loses its restart proof if a monitor was reading the old process's
/proc/PID/smaps_rollup. Beside a dead peer, the quorum then stays unavailable. --control waits 3 s before each restart."""
# requires: slow taskset
import os
import pathlib
import subprocess
import sys
import time

from harness import wait_until
from reproduction import run_reproduction

ATTEMPT_COUNT = 8
RECOVERY_TIMEOUT_SECONDS = 20
MONITOR_PROGRAM = "import os, sys\nos.nice(19)\nfor _ in range(10 ** 6):\n    open(f'/proc/{sys.argv[1]}/smaps_rollup').read()"
BUSY_PROGRAM = "import time\nend_time = time.monotonic() + 5\nwhile time.monotonic() < end_time:\n    pass"


def start_program(cpu, program, *arguments):
    return subprocess.Popen(["taskset", "-c", str(cpu), sys.executable, "-c", program, *arguments], stderr=subprocess.DEVNULL)


def crash_and_restart(process, log_file, delay_seconds):
    """Returns the new process. It starts after the old one has been reaped."""
    cpu = max(os.sched_getaffinity(0))
    monitor = start_program(cpu, MONITOR_PROGRAM, str(process.pid))
    time.sleep(0.7)
    busy_process = start_program(cpu, BUSY_PROGRAM)
    time.sleep(0.2)
    process.kill()
    process.wait()
    time.sleep(delay_seconds)
    restarted = subprocess.Popen(process.args, stdout=log_file, stderr=log_file)
    time.sleep(0.7)
    for other in (monitor, busy_process):
        other.kill()
        other.wait()
    return restarted


def check_role(cluster, role, is_control):
    def is_available():
        return wait_until(lambda: cluster.try_sql("REPLACE INTO d.t VALUES (1)", 4).error_code is None, RECOVERY_TIMEOUT_SECONDS)

    node_name, peer_name = f"{role}-1", f"{role}-3"
    command = pathlib.Path(f"/proc/{cluster.get_pid(node_name)}/cmdline").read_text().split("\0")[:-1]
    log_path = cluster.directory / "logs" / f"{node_name}.log"
    cluster.kill_nodes(node_name, peer_name)
    with open(log_path, "a") as log_file:
        process = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        try:
            if not is_available():
                raise RuntimeError(f"expected a write to succeed after the first restart of {node_name}")
            for attempt in range(1, (2 if is_control else ATTEMPT_COUNT) + 1):  # noqa: B007
                process = crash_and_restart(process, log_file, 3 if is_control else 0)
                if not (has_recovered := is_available()):
                    break
            if process.poll() is not None:
                raise RuntimeError(f"{node_name} has exited: {log_path.read_text()[-300:]}")
        finally:
            process.kill()
            process.wait()
    has_lock_warning = "which another process" in log_path.read_text()
    cluster.try_restart_nodes(node_name, peer_name)
    return (f"with {peer_name} dead, writes resume within {RECOVERY_TIMEOUT_SECONDS} s of each restart of {node_name}",
            f"attempt={attempt} has_recovered={has_recovered} has_lock_warning={has_lock_warning}", not has_recovered)


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (0)")
    for role in ("store", "meta"):
        time.sleep(2)
        yield check_role(cluster, role, is_control)


run_reproduction(reproduce_bug)
