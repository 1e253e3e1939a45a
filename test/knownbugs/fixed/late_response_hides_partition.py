"""A build stalls for 7 s if a store's response arrives just after the worker has lost its path to that store. --control only pauses the store."""
# requires: slow root unshare ip nft
import pathlib
import signal
import subprocess
import time

from failover_support import run_nft
from harness import start_thread
from reproduction import run_reproduction

ROW_COUNT = 4_000_000
ATTEMPT_COUNT = 8
MAX_DELAY_SECONDS = 5
PAUSE_SECONDS = 0.3
WORKER_GROUP_ID = 4242


def measure_build(cluster):
    connection, start_time = cluster.open_connection(database="shop"), time.monotonic()
    connection.run_sql("CREATE INDEX by_customer ON orders (customer_id, created_at)")
    duration = time.monotonic() - start_time
    connection.run_sql("DROP INDEX by_customer ON orders")
    return duration


def start_partition(store_port):
    run_nft(f"""table inet fault {{
        chain output {{ type filter hook output priority 0; meta skgid {WORKER_GROUP_ID} tcp dport {store_port} meta mark set 1; }}
        chain input {{ type filter hook input priority 0; meta mark 1 drop; }}
    }}""")


def reproduce_bug(cluster, is_control):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster.start_nodes("--workers", "1")
    cluster.run_command("workload", "init", "--rows", str(ROW_COUNT))
    store_port = cluster.get_nodes("store")[0]["address"].split(":")[1]
    command = pathlib.Path(f"/proc/{cluster.get_pid('worker-1')}/cmdline").read_text().split("\0")[:-1]
    baseline_seconds, durations = measure_build(cluster), []
    cluster.send_signal(signal.SIGTERM, "worker-1")
    time.sleep(1.5)
    for attempt in range(3 if is_control else ATTEMPT_COUNT):
        worker = subprocess.Popen(command, group=WORKER_GROUP_ID, stderr=subprocess.DEVNULL)
        try:
            measure_build(cluster)
            build = start_thread(measure_build, cluster)
            time.sleep(baseline_seconds * (0.15 + 0.12 * (attempt % 4)))
            cluster.send_signal(signal.SIGSTOP, "store-1")
            time.sleep(0.05)
            start_partition(1 if is_control else store_port)
            time.sleep(PAUSE_SECONDS)
            cluster.send_signal(signal.SIGCONT, "store-1")
            durations.append(round(build.result(), 1))
            run_nft("delete table inet fault")
        finally:
            worker.terminate()
            worker.wait()
        if is_stalled := durations[-1] > baseline_seconds + PAUSE_SECONDS + MAX_DELAY_SECONDS:
            break
    yield (f"the partition delays a build of {baseline_seconds:.1f} s by at most {MAX_DELAY_SECONDS} s", f"build_seconds={durations}", is_stalled)


run_reproduction(reproduce_bug, "--net")
