"""A dump is text, so a DECIMAL or a date inside JSON, and an empty SET beside a member '', are restored as other values.

With --control, the values have an exact text.
"""

import os
import subprocess

from reproduction import run_reproduction


def run_client(cluster, program, *arguments, standard_input=None):
    host, port = cluster.sql_addresses[0].rsplit(":", 1)
    command = [program, "--no-defaults", "--host", host, "--port", port, "--user", "root", *arguments]
    environment = os.environ | {"MYSQL_PWD": cluster.get_root_password()}
    return subprocess.run(command, input=standard_input, env=environment, check=True, stdout=subprocess.PIPE).stdout


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    elements, mask = ("1, 'text'", 2) if is_control else ("12345678901234567890.12, DATE '2027-01-31'", 1)
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, document JSON, flags SET('', 'a'))",
                 f"INSERT INTO t VALUES (1, JSON_ARRAY({elements}), {mask})", "CREATE DATABASE restored")
    run_client(cluster, "mariadb", "restored", standard_input=run_client(cluster, "mariadb-dump", "--single-transaction", "d"))
    for expression in ("document->'$[0]'", "JSON_TYPE(document->'$[1]')", "flags + 0"):
        expected, actual = (str(root.run_sql(f"SELECT {expression} FROM {database}.t")) for database in ("d", "restored"))
        yield expected, actual, expected != actual


run_reproduction(reproduce_bug)
