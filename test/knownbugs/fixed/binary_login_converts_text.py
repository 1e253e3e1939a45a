"""After a login with the character set binary, input is converted from UTF-8, so a latin1 column stores other bytes than were sent. --control adds SET NAMES binary."""
import os
import subprocess

from reproduction import run_reproduction

VALUE_BYTES = b"M\xc3\xbcller"


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE customers (id INT PRIMARY KEY, name VARCHAR(20) CHARACTER SET latin1)")
    host, port = cluster.sql_addresses[0].rsplit(":", 1)
    command = ["mariadb", "--no-defaults", "--host", host, "--port", port, "--user", "root", "--default-character-set=binary", "--batch", "--skip-column-names", "d"]
    script = b"SET NAMES binary;" * is_control + b"INSERT INTO customers VALUES (1, '" + VALUE_BYTES + b"'); SELECT name FROM customers;"
    process = subprocess.run(command, input=script, capture_output=True, env={**os.environ, "MYSQL_PWD": cluster.get_root_password()})
    if b"ERROR 1235" in process.stderr:
        return
    process.check_returncode()
    actual_bytes = process.stdout.rstrip(b"\n")
    yield f"the bytes {VALUE_BYTES.hex()}", f"the bytes {actual_bytes.hex()}", actual_bytes != VALUE_BYTES


run_reproduction(reproduce_bug)
