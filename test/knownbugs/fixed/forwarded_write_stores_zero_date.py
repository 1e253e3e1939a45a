"""A gateway of this release forwards writes of a hot row to a gateway of 3983302. The session's NO_ZERO_DATE must still apply.

With --control, both gateways run this release.
"""
# requires: 3983302

import time

from harness import start_thread
from reproduction import run_reproduction
from upgrades_support import start_previous_release, upgrade_nodes

ROW_COUNT = 8  # The home gateway of a row depends on its key.
SECONDS_PER_ROW = 1
ASSIGNMENTS = ["write_count = write_count + 1", "zero_count = zero_count + write_count % 2, paid_on = IF(write_count % 2, '0000-00-00', '2027-01-01')"]


def repeat_update(cluster, row_id, assignment):
    connection, deadline = cluster.open_connection(), time.monotonic() + SECONDS_PER_ROW
    while time.monotonic() < deadline:
        connection.try_statement(f"UPDATE t SET {assignment} WHERE id = {row_id}")


def reproduce_bug(cluster, is_control):
    connection = start_previous_release(cluster, "--gateways", "2")
    connection.run_sql("CREATE TABLE t (id INT PRIMARY KEY, write_count INT NOT NULL DEFAULT 0, zero_count INT NOT NULL DEFAULT 0, paid_on DATE)",
                       "INSERT INTO t (id) VALUES " + ",".join(f"({row_id})" for row_id in range(ROW_COUNT)))
    upgrade_nodes(cluster, "gateway-1", *["gateway-2"] * is_control)
    time.sleep(2)
    for row_id in range(ROW_COUNT):
        for writer in [start_thread(repeat_update, cluster, row_id, assignment) for assignment in ASSIGNMENTS * 4]:
            writer.result()
    zero_count = str(cluster.open_connection().run_sql("SELECT SUM(zero_count) FROM t"))
    yield "each write of a zero date fails with 1292", f"{zero_count} of them were committed", zero_count != "0"


run_reproduction(reproduce_bug)
