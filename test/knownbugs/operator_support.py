"""Shared by the scripts that follow docs/recovery.md."""
import shutil
import signal
import subprocess
import time

from harness import require_condition, start_thread, wait_until
from reproduction import META_NAMES

STORE_NAMES = ["store-1", "store-2", "store-3"]
MAX_ATTEMPT_COUNT = 8


class SurvivorRefusedError(Exception):
    """The stores have seen a later position than the survivor. Meta advances it once per second."""


def copy_directories(cluster, node_names):
    """Copies the data directories of node_names while the cluster is stopped."""
    cluster.stop_nodes()
    subprocess.run(["cp", "-a", *map(cluster.get_data_directory, node_names), cluster.temporary_directory], check=True)
    cluster.start_nodes()


def accept_copies(cluster, node_names, *command):
    """Starts the cluster on the result of copy_directories, and runs `cluster COMMAND` once `cluster status` names it."""
    cluster.stop_nodes()
    for name in node_names:
        shutil.rmtree(cluster.get_data_directory(name))
        subprocess.run(["cp", "-a", cluster.temporary_directory / name, cluster.get_data_directory(name)], check=True)
    startup = start_thread(cluster.try_command, "cluster", "start")
    require_condition(lambda: command[0] in cluster.try_command("cluster", "status").stdout, f"`cluster status` to name {command[0]}")
    require_condition(lambda: cluster.try_command("cluster", *command).returncode == 0, f"exit status 0 of {command[0]}")
    startup.result()


def accept_old_disks(cluster):
    """Follows docs/recovery.md for old copies of all three stores."""
    accept_copies(cluster, STORE_NAMES, "accept-old-disk", *STORE_NAMES)
    cluster.stop_nodes()
    cluster.start_nodes()


def start_command(cluster, *arguments):
    return subprocess.Popen([cluster.binary, *arguments, "--dir", cluster.directory], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)


def wait_for_exit(process, timeout_seconds):
    """Returns the exit status and the output. The status is None if the process is killed after timeout_seconds."""
    try:
        output = process.communicate(timeout=timeout_seconds)[0]
        return process.returncode, output.strip()
    except subprocess.TimeoutExpired:
        process.kill()
        return None, process.communicate()[0].strip()


def select_survivor(cluster, is_paused):
    """Returns a meta follower of the idle cluster. If is_paused, it receives no further write."""
    time.sleep(5)
    survivor_name = next(node["name"] for node in cluster.get_nodes("meta") if not node["is_meta_leader"])
    if is_paused:
        cluster.send_signal(signal.SIGSTOP, survivor_name)
    return survivor_name


def recover_meta(cluster, survivor_name):
    """Kills the meta nodes, deletes all directories but the survivor's, and follows docs/recovery.md."""
    cluster.kill_nodes(*META_NAMES)
    for name in set(META_NAMES) - {survivor_name}:
        shutil.rmtree(cluster.get_data_directory(name))
    subprocess.run([cluster.binary, "cluster", "recover-meta", "--data-dir", cluster.get_data_directory(survivor_name), "--accept-data-loss"], check=True, capture_output=True)
    cluster.try_restart_nodes(survivor_name)
    # The gateways restart, which closes their connections.
    if not wait_until(lambda: cluster.try_sql("CREATE DATABASE IF NOT EXISTS after_recovery", timeout_seconds=12).error_code is None, 12):
        raise SurvivorRefusedError
    time.sleep(2)  # A store can report after the majority.
    if "accept-old-meta" in cluster.run_command("cluster", "status"):
        raise SurvivorRefusedError


def retry_refused_recovery(reproduce_bug):
    """Returns reproduce_bug, repeated on a new cluster after SurvivorRefusedError."""
    def run_attempts(cluster, is_control):
        for _ in range(MAX_ATTEMPT_COUNT):
            try:
                return list(reproduce_bug(cluster, is_control))
            except SurvivorRefusedError:
                cluster.remove_cluster()
                cluster.temporary_directory.mkdir()
        raise RuntimeError(f"the stores refused the survivor in attempt_count={MAX_ATTEMPT_COUNT}")
    return run_attempts
