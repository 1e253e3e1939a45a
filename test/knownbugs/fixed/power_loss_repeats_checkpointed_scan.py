"""A power loss of two of three stores, whose disks both return, makes a build scan checkpointed rows again.

Each of the two has an ext4 file system in a file, which EXT4_IOC_SHUTDOWN stops without a flush. --control syncs them first. Requires root.
"""
# requires: root unshare
import fcntl
import json
import os
import signal
import struct
import subprocess

from harness import insert_rows, require_condition, start_thread
from reproduction import run_reproduction

ROW_COUNT, ROWS_PER_SECOND, CHECKPOINT_ROW_COUNT, SLOT_COUNT = 300_000, 30_000, 1000, 2
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
STORE_NAMES = ["store-1", "store-2"]


def mount_disk(cluster, name):
    subprocess.run(["mount", "-o", "loop", cluster.temporary_directory / f"{name}.ext4", cluster.get_data_directory(name)], check=True)


def get_job(cluster):
    process = cluster.try_command("job", "show", "1", "--json")
    return json.loads(process.stdout) if process.stdout.startswith("{") else {}


def reproduce_bug(cluster, is_control):
    os.environ.update(RANGEFILL_CHECKPOINT_ROWS=str(CHECKPOINT_ROW_COUNT), RANGEFILL_SLOTS=str(SLOT_COUNT), RANGEFILL_SUBTASK_ROWS=str(ROW_COUNT // 15))
    for name in STORE_NAMES:
        cluster.get_data_directory(name).mkdir(parents=True)
        subprocess.run(["mkfs.ext4", "-q", cluster.temporary_directory / f"{name}.ext4", "2G"], stdout=subprocess.DEVNULL, check=True)
        mount_disk(cluster, name)
        (cluster.get_data_directory(name) / "lost+found").rmdir()
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, token BIGINT)")
    insert_rows(root, "t", ROW_COUNT, lambda row_id: f"{row_id}, {row_id * 2654435761 % 2**32}")
    root.run_sql(f"SET GLOBAL index_build_max_rows_per_second = {ROWS_PER_SECOND}")
    build = start_thread(root.try_statement, "CREATE INDEX by_token ON t (token)")
    require_condition(lambda: get_job(cluster).get("rows_scanned", 0) >= ROW_COUNT * 0.7, "a scan of 70% of the rows")
    max_row_count = CHECKPOINT_ROW_COUNT * sum(subtask["phase"] == "scan" for subtask in get_job(cluster)["subtasks"])
    if max_row_count == 0:
        raise RuntimeError("expected scan subtasks in `job show`")
    cluster.send_signal(signal.SIGSTOP, *STORE_NAMES)
    for name in STORE_NAMES:
        if is_control:
            subprocess.run(["sync", "--file-system", cluster.get_data_directory(name)], check=True)
        descriptor = os.open(cluster.get_data_directory(name), os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
    cluster.cut_power(*STORE_NAMES)
    for name in STORE_NAMES:
        subprocess.run(["umount", cluster.get_data_directory(name)], check=True)
        mount_disk(cluster, name)
    cluster.try_restart_nodes(*STORE_NAMES)
    result, job = build.result(), get_job(cluster)
    cluster.run_command("index", "verify", "d.t", "by_token")
    yield (f"at most {max_row_count} rescanned rows, one checkpoint per scan subtask", f"{result}, rows_rescanned={job['rows_rescanned']} of {ROW_COUNT}",
           result.error_code is not None or job["rows_rescanned"] > max_row_count)


run_reproduction(reproduce_bug, namespace_flag="--mount")
