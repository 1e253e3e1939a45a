"""One bit of a column's default flips in the database of a running meta node. A gateway that loads the table from that node stores the wrong default.

The meta nodes are damaged and repaired in turn, since a gateway may read from any of them. --control writes the unchanged bytes.
"""

import re
import time

from reproduction import META_NAMES, run_reproduction

DEFAULT_VALUE = "default_0"


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql(f"CREATE TABLE t (id INT PRIMARY KEY, label VARCHAR(20) DEFAULT '{DEFAULT_VALUE}')")
    time.sleep(1)
    for row_id, name in enumerate(META_NAMES):
        with next(cluster.get_data_directory(name).rglob("snap/db")).open("r+b", buffering=0) as database_file:
            replace_bytes(database_file, DEFAULT_VALUE, DEFAULT_VALUE if is_control else "default_1")
            cluster.run_command("cluster", "restart-node", "gateway-1")
            cluster.try_sql(f"INSERT INTO d.t (id) VALUES ({row_id})")
            replace_bytes(database_file, "default_1", DEFAULT_VALUE)
    actual = str(cluster.open_connection().run_sql("SELECT DISTINCT label FROM t"))
    yield DEFAULT_VALUE, actual, actual != DEFAULT_VALUE


def replace_bytes(database_file, old_text, new_text):
    database_file.seek(0)
    for match in re.finditer(old_text.encode(), database_file.read()):
        database_file.seek(match.start())
        database_file.write(new_text.encode())


run_reproduction(reproduce_bug)
