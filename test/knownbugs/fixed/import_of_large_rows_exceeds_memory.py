"""An import of rows of 15 MB takes many times a worker's --memory-bytes.

--control imports the same bytes in short rows.
"""
# requires: slow

import os
import subprocess
from pathlib import Path

from reproduction import run_reproduction

MAX_RESIDENT_MEBIBYTES = 512
MAX_COMMAND_MEBIBYTES = 384


def reproduce_bug(cluster, is_control):
    os.environ["GOMAXPROCS"] = "4"
    os.environ["RANGEFILL_MEMORY_BYTES"] = "384MiB"
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY, value LONGTEXT)")
    row_count, path = 30_000 if is_control else 30, cluster.temporary_directory / "rows.csv"
    with path.open("w") as output:
        output.write("id,value\n")
        output.writelines(f"{index * 37 % 100_003},{'x' * (450_000_000 // row_count)}\n" for index in range(row_count))
    process = subprocess.Popen([cluster.binary, "import", "--dir", cluster.directory, "--table", "d.t", "--memory-bytes", "64MiB", path])
    _, wait_status, usage = os.wait4(process.pid, 0)
    if wait_status != 0:
        raise RuntimeError(f"wait_status={wait_status} for `import`")
    yield f"at most {MAX_COMMAND_MEBIBYTES} MiB in the command", f"{usage.ru_maxrss >> 10} MiB", usage.ru_maxrss >> 10 > MAX_COMMAND_MEBIBYTES
    pids = [pid_path.read_text().split()[0] for pid_path in Path(cluster.directory).glob("run/worker-*.pid")]
    peak_mebibytes = max(int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10 for pid in pids)
    yield f"at most {MAX_RESIDENT_MEBIBYTES} MiB", f"{peak_mebibytes} MiB", peak_mebibytes > MAX_RESIDENT_MEBIBYTES


run_reproduction(reproduce_bug)
