"""After a lost reply from etcd, one DROP DATABASE also drops the next database of that name.

The connection that carries the drop's transaction loses all later packets. --control loses none.
"""
# requires: slow root unshare ip nft

import subprocess

from harness import require_condition, start_thread
from reproduction import run_reproduction

# The name makes the transaction the first request to meta of at least MIN_PACKET_BYTES.
DATABASE, MIN_PACKET_BYTES = "`" + "€" * 64 + "`", 2300


def run_nft(script):
    return subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True, capture_output=True).stdout


def start_drop(cluster, dropper, is_control):
    port = next(node for node in cluster.get_nodes("meta") if node["is_meta_leader"])["address"].rsplit(":", 1)[1]
    verdict = "accept" if is_control else "drop"
    run_nft(f"""table inet outage {{
        set source_ports {{ type inet_service; flags dynamic; size 1; }}
        chain input {{
            type filter hook input priority 0;
            tcp dport {port} tcp sport @source_ports {verdict}
            tcp sport {port} tcp dport @source_ports {verdict}
            tcp dport {port} meta length >= {MIN_PACKET_BYTES} add @source_ports {{ tcp sport }} accept
        }}
    }}""")
    drop = start_thread(dropper.try_statement, f"DROP DATABASE {DATABASE}")
    require_condition(lambda: "elements" in run_nft("list set inet outage source_ports"), f"a packet of MIN_PACKET_BYTES={MIN_PACKET_BYTES}")
    return drop


def reproduce_bug(cluster, is_control):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    dropper, creator = cluster.start_with_database("--gateways", "2"), cluster.open_connection(1)
    dropper.run_sql(f"CREATE DATABASE {DATABASE}")
    # A packet of another connection can start the outage instead.
    for _ in range(5):
        drop = start_drop(cluster, dropper, is_control)
        require_condition(lambda: creator.try_statement(f"CREATE DATABASE {DATABASE}").error_code is None, "a successful CREATE DATABASE")
        if is_control or not drop.done():
            break
        run_nft("delete table inet outage")
    else:
        raise RuntimeError("each DROP DATABASE returned before the new database existed, so none lost a reply")
    creator.run_sql(f"CREATE TABLE {DATABASE}.orders (id INT PRIMARY KEY)", f"INSERT INTO {DATABASE}.orders VALUES (1), (2), (3)")
    drop_result = drop.result()
    run_nft("delete table inet outage")
    rows = str(creator.try_statement(f"SELECT id FROM {DATABASE}.orders"))
    yield "1 | 2 | 3 in the new database", f"{rows}; DROP DATABASE: {drop_result}", rows != "1 | 2 | 3"


run_reproduction(reproduce_bug, "--net")
