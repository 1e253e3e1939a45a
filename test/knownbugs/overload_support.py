"""Network delay, open-loop traffic and metrics for a local cluster. The scripts run as root in a network namespace."""

import base64
import collections
import json
import pathlib
import subprocess
import time
import urllib.request

from harness import require_condition

Sample = collections.namedtuple("Sample", "scheduled_time latency_seconds is_write is_served")

# Connections to the ports in direct_ports, and those of the proxy, have no delay.
REDIRECTION_RULES = """table ip delay {
    set direct_ports { type inet_service; }
    chain output { type nat hook output priority -100; meta mark 0 tcp dport != @direct_ports redirect to :999; }
}"""


def get_port(address):
    return int(address.rpartition(":")[2])


class DelayProxy:
    """Delays all TCP connections of the network namespace. It must start before the cluster, and ends with the script."""

    def __init__(self, temporary_directory):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        binary = temporary_directory / "delay_proxy"
        subprocess.run(["go", "build", "-o", binary, pathlib.Path(__file__).with_name("delayproxy") / "main.go"], cwd=temporary_directory, check=True)
        self.process = subprocess.Popen([binary], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env={"GOMAXPROCS": "2"})
        self.process.stdout.readline()
        subprocess.run(["nft", "-f", "-"], input=REDIRECTION_RULES, text=True, check=True)

    def bypass_addresses(self, addresses):
        ports = ",".join(str(get_port(address)) for address in addresses)
        subprocess.run(["nft", f"add element ip delay direct_ports {{ {ports} }}"], check=True)

    def set_delay(self, one_way_milliseconds, mean_jitter_milliseconds=0, port=0):
        print(port, int(one_way_milliseconds * 1000), int(mean_jitter_milliseconds * 1000), file=self.process.stdin, flush=True)


class Traffic:
    """One process of `workload run`."""

    def __init__(self, cluster, rate, duration_seconds, *flags):
        self.sample_path = cluster.temporary_directory / f"samples-{time.monotonic_ns()}"
        self.log_path = self.sample_path.with_suffix(".log")
        command = [cluster.binary, "workload", "run", "--dir", cluster.directory, "--rate", str(rate), "--duration", f"{duration_seconds}s",
                   "--window", "1s", "--sample-file", self.sample_path, *flags]
        self.process = subprocess.Popen(command, stdout=self.log_path.open("w"), stderr=subprocess.STDOUT)

    def wait_for_start(self):
        """Returns after the first window, when all connections are open."""
        require_condition(lambda: "%" in self.log_path.read_text(), "a first window of workload run")

    def collect_samples(self):
        """Waits for the end of the process."""
        if self.process.wait() != 0:
            raise RuntimeError(f"workload run has exit status {self.process.returncode}: {self.log_path.read_text()[-300:]}")
        fields = (line.split() for line in self.sample_path.read_text().splitlines())
        return [Sample(int(scheduled) / 1e3, int(latency) / 1e6, is_write in ("1", "true"), is_served in ("1", "true")) for scheduled, latency, is_write, is_served in fields]


def get_percentile(values, fraction):
    return sorted(values)[int(fraction * (len(values) - 1))] if values else 0


def fetch_page(cluster, node, path, timeout_seconds=5):
    credentials = base64.b64encode(f"root:{cluster.get_root_password()}".encode()).decode()
    request = urllib.request.Request(f"http://{node['http_address']}{path}", headers={"Authorization": f"Basic {credentials}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=timeout_seconds) as response:
        return response.read()


def read_metrics(cluster, node):
    lines = [line.rpartition(" ") for line in fetch_page(cluster, node, "/metrics").decode().splitlines() if not line.startswith("#")]
    return {name: float(value) for name, _, value in lines}


def list_configured_nodes(cluster, role):
    return [node for node in json.loads((cluster.directory / "cluster.json").read_text())["nodes"] if node["role"] == role]
