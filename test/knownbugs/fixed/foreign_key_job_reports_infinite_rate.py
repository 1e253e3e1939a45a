"""While ADD FOREIGN KEY on an unindexed column validates its rows, the job's rate is +Inf and its ETA is NaN. Every JSON report with that job fails.

--control indexes the column first.
"""
import base64
import http.client
import re
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction
from upgrades_support import set_row_limit


def fetch_dashboard_view(cluster, address):
    connection = http.client.HTTPConnection(address, timeout=10)
    connection.request("GET", "/api/view", headers={"Authorization": "Basic " + base64.b64encode(f"root:{cluster.get_root_password()}".encode()).decode()})
    response = connection.getresponse()
    return response.status, response.read()


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE parent (id INT PRIMARY KEY)", "INSERT INTO parent VALUES (1)",
                 f"CREATE TABLE child (id INT PRIMARY KEY, parent_id INT{', KEY (parent_id)' if is_control else ''})")
    insert_rows(root, "child", 6000, lambda row_id: f"{row_id}, 1")
    address = cluster.get_nodes("gateway")[0]["http_address"]
    set_row_limit(cluster, 1500)  # Lengthens the validation, as a large table does.
    alteration = start_thread(cluster.open_connection().run_sql, "ALTER TABLE child ADD FOREIGN KEY (parent_id) REFERENCES parent (id)")
    command_errors, invalid_rows, dashboard_errors = set(), set(), set()
    while not alteration.done():
        command_errors.add(cluster.try_command("job", "list", "--json").stderr.strip())
        for columns in ("rows_per_second, eta_seconds", "ROUND(eta_seconds), CAST(rows_per_second AS DECIMAL(10))"):
            result = root.try_statement(f"SELECT {columns} FROM rangefill.jobs")
            invalid_rows.add(str(result) if result.error_code or re.search("Inf|NaN", str(result)) else "")
        status, body = fetch_dashboard_view(cluster, address)
        dashboard_errors.add("" if status == 200 and body.startswith(b"{") else f"status={status} body={body[:80]}")
        time.sleep(0.2)
    alteration.result()
    for description, errors in (("`job list --json` succeeds", command_errors), ("finite numbers in rangefill.jobs", invalid_rows), ("the dashboard has a view", dashboard_errors)):
        yield description, sorted(errors - {""}), bool(errors - {""})


run_reproduction(reproduce_bug)
