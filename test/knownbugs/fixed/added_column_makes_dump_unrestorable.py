"""ADD COLUMN with a default takes a stored row over the limit of 16 MiB. The dump succeeds, and its restore fails. --control uses a smaller row."""
# requires: mariadb mariadb-dump
import os
import subprocess

from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE DATABASE restored", "CREATE TABLE t (id INT PRIMARY KEY, body LONGTEXT)", f"INSERT INTO t VALUES (1, REPEAT('x', {(16 << 20) - (20_000 if is_control else 2000)}))")
    change = root.try_statement(f"ALTER TABLE t ADD note VARCHAR(4000) DEFAULT '{'y' * 4000}'")
    host, port = cluster.sql_addresses[0].rsplit(":", 1)
    flags = ["--no-defaults", f"--host={host}", f"--port={port}", "--user=root", "--skip-ssl", "--max-allowed-packet=64M"]
    environment = {**os.environ, "MYSQL_PWD": cluster.get_root_password()}
    dump = subprocess.run(["mariadb-dump", *flags, "--single-transaction", "d"], env=environment, capture_output=True, check=True).stdout
    restore = subprocess.run(["mariadb", *flags, "restored"], env=environment, input=dump, capture_output=True)
    yield "the dump restores", f"ADD COLUMN: {change}; exit status {restore.returncode} {restore.stderr.decode().strip()[-130:]}", restore.returncode != 0


run_reproduction(reproduce_bug)
