"""A cluster on one host whose machines are network namespaces, with a delay, capped links and capped disks."""

import base64
import contextlib
import dataclasses
import os
import pathlib
import shutil
import subprocess
import time
from collections.abc import Iterator

FRONT_MACHINE, WORKER_MACHINE, FIRST_STORE_MACHINE = 0, 1, 2
META_PORTS, STORE_PORT, WORKER_PORT, SQL_PORT, HTTP_PORT_OFFSET = (7400, 7401, 7402), 7410, 7420, 3306, 1000
BLKIO_ROOT = pathlib.Path("/sys/fs/cgroup/blkio")


@dataclasses.dataclass(frozen=True)
class Cores:
    """The CPU lists of the roles, as for taskset. front runs meta, the gateway, the client and the switch."""

    front: str
    workers: str
    stores: str


def get_address(machine: int) -> str:
    return f"10.9.0.{machine + 1}"


class Testbed:
    """Use it as a context manager. It needs root, a loop device for each store, and the blkio controller of cgroup version 1."""

    def __init__(self, binary: str, switch: str, directory: pathlib.Path, cores: Cores, store_count: int, mtu: int) -> None:
        self.binary, self.switch_path, self.directory, self.cores = binary, switch, directory, cores
        self.mtu = mtu
        self.store_machines = range(FIRST_STORE_MACHINE, FIRST_STORE_MACHINE + store_count)
        self.environment = dict(
            os.environ, RANGEFILL_JOIN=",".join(f"{get_address(FRONT_MACHINE)}:{port}" for port in META_PORTS), RANGEFILL_CERTS_DIR=str(directory / "certs")
        )
        self.cleanups = contextlib.ExitStack()
        self.disks: dict[int, tuple[pathlib.Path, str]] = {}

    def __enter__(self) -> "Testbed":
        with contextlib.ExitStack() as self.cleanups:
            self.directory.mkdir()
            self.cleanups.callback(shutil.rmtree, self.directory)
            self.start_network()
            self.start_nodes()
            self.cleanups = self.cleanups.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self.cleanups.close()

    def start_process(self, command: list[str], log_name: str, is_interactive: bool = False) -> subprocess.Popen[str]:
        with (self.directory / f"{log_name}.log").open("a") as log:
            pipe = subprocess.PIPE if is_interactive else None
            process = subprocess.Popen(command, env=self.environment, stdin=pipe, stdout=pipe or log, stderr=log, text=True)
        self.cleanups.callback(process.wait)
        self.cleanups.callback(process.kill)
        return process

    def start_network(self) -> None:
        self.namespace_holders = [
            self.start_process(["unshare", "--net", "--ipc", "sh", "-c", "echo; exec cat"], "namespaces", is_interactive=True) for _ in range(self.store_machines.stop)
        ]
        for holder in self.namespace_holders:
            holder.stdout.readline()
        pids = [str(holder.pid) for holder in self.namespace_holders]
        self.switch = self.start_process(["taskset", "-c", self.cores.front, "nice", "-n", "-10", self.switch_path, *pids], "switch", is_interactive=True)
        if self.switch.stdout.readline() != "ready\n":
            raise RuntimeError((self.directory / "switch.log").read_text())
        for machine in range(self.store_machines.stop):
            self.run_command(machine, "sh", "-c", f"ip link set lo up; ip address add {get_address(machine)}/24 dev tun0; ip link set tun0 mtu {self.mtu} txqueuelen 5000 up")

    def mount_disk(self, machine: int) -> pathlib.Path:
        image, mount_point, group = self.directory / f"disk{machine}.img", self.directory / f"disk{machine}", BLKIO_ROOT / f"rangefill-testbed-{os.getpid()}-{machine}"
        mount_point.mkdir()
        subprocess.run(["truncate", "-s", "20G", image], check=True)
        subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", image], check=True)
        subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
        self.cleanups.callback(subprocess.run, ["umount", mount_point], check=True)
        group.mkdir()
        self.cleanups.callback(group.rmdir)
        device = mount_point.stat().st_dev
        self.disks[machine] = group, f"{os.major(device)}:{os.minor(device)}"
        return mount_point

    def start_nodes(self) -> None:
        self.run_rangefill("certs", "create")
        for port in META_PORTS:
            self.start_node(FRONT_MACHINE, self.cores.front, "meta", port, "--data-dir", self.directory / f"meta{port}")
        for machine in self.store_machines:
            flags = ["--data-dir", self.mount_disk(machine) / "store", "--name", f"store-{machine}", "--zone", f"z{machine % 3}"]
            store = self.start_node(machine, self.cores.stores, "store", STORE_PORT, *flags)
            (self.disks[machine][0] / "cgroup.procs").write_text(str(store.pid))
        self.start_node(FRONT_MACHINE, self.cores.front, "gateway", SQL_PORT)
        self.start_node(WORKER_MACHINE, self.cores.workers, "worker", WORKER_PORT, "--memory-bytes", "4GiB")
        for machine, port in [(FRONT_MACHINE, SQL_PORT), (WORKER_MACHINE, WORKER_PORT), *((machine, STORE_PORT) for machine in self.store_machines)]:
            retry_flags = ["--retry", "60", "--retry-delay", "1", "--retry-all-errors"]
            self.run_command(machine, "curl", "-sf", "--noproxy", "*", *retry_flags, f"http://127.0.0.1:{port + HTTP_PORT_OFFSET}/health")

    def wrap_command(self, machine: int, cores: str, *command: object) -> list[str]:
        return ["nsenter", "--target", str(self.namespace_holders[machine].pid), "--net", "--ipc", "taskset", "-c", cores, *map(str, command)]

    def start_node(self, machine: int, cores: str, role: str, port: int, *flags: object) -> subprocess.Popen[str]:
        addresses = ["--listen", f"{get_address(machine)}:{port}", "--http-listen", f"127.0.0.1:{port + HTTP_PORT_OFFSET}"]
        return self.start_process(self.wrap_command(machine, cores, self.binary, role, *addresses, *flags), f"{role}-{machine}-{port}")

    def run_command(self, machine: int, *command: object, cores: str = "") -> str:
        result = subprocess.run(self.wrap_command(machine, cores or self.cores.front, *command), env=self.environment, capture_output=True, text=True, timeout=600, check=False)
        if result.returncode:
            raise RuntimeError(f"command={command} has exit_status={result.returncode}: {result.stdout[-600:]}{result.stderr[-600:]}")
        return result.stdout

    def run_rangefill(self, *arguments: object, cores: str = "") -> str:
        return self.run_command(FRONT_MACHINE, self.binary, *arguments, cores=cores)

    @contextlib.contextmanager
    def keep_running(self, *arguments: object) -> Iterator[None]:
        """Runs a client command until the block ends. It must then exit with status 0."""
        process = self.start_process(self.wrap_command(FRONT_MACHINE, self.cores.front, self.binary, *arguments), "client")
        yield
        process.terminate()
        if process.wait(60):
            raise RuntimeError(f"arguments={arguments} have exit_status={process.returncode}: {(self.directory / 'client.log').read_text()[-600:]}")

    def set_link(self, machine: int, round_trip_ms: float, megabytes_per_second: float = 0, stall_share: float = 0) -> None:
        print(machine, int(round_trip_ms * 500), megabytes_per_second * 1e6, stall_share, file=self.switch.stdin, flush=True)

    def set_disk(self, machine: int, megabytes_per_second: float = 0, operations_per_second: int = 0) -> None:
        """Caps reads and writes separately. 0 is no cap."""
        group, device = self.disks[machine]
        for direction in ("read", "write"):
            (group / f"blkio.throttle.{direction}_bps_device").write_text(f"{device} {int(megabytes_per_second * 1e6)}")
            (group / f"blkio.throttle.{direction}_iops_device").write_text(f"{device} {operations_per_second}")

    def read_metrics(self, machine: int, port: int) -> dict[str, float]:
        password = (self.directory / "certs/root.password").read_text().strip()
        authorization = "Authorization: Basic " + base64.b64encode(f"root:{password}".encode()).decode()
        text = self.run_command(machine, "curl", "-sf", "--noproxy", "*", "-H", authorization, f"http://127.0.0.1:{port + HTTP_PORT_OFFSET}/metrics")
        return {name: float(value) for name, _, value in (line.rpartition(" ") for line in text.splitlines() if not line.startswith("#"))}

    def read_transferred_bytes(self, machine: int) -> dict[str, int]:
        """Returns a store's totals for the two directions of its link and of its disk."""
        devices = pathlib.Path(f"/proc/{self.namespace_holders[machine].pid}/net/dev").read_text()
        fields = devices.partition("tun0:")[2].split()
        disk_fields = pathlib.Path(f"/sys/dev/block/{self.disks[machine][1]}/stat").read_text().split()
        return {"received": int(fields[0]), "sent": int(fields[8]), "read": int(disk_fields[2]) * 512, "written": int(disk_fields[6]) * 512}


def wait_for_seconds(seconds: float) -> tuple[float, float]:
    start_time = time.time()
    time.sleep(seconds)
    return start_time, time.time()
