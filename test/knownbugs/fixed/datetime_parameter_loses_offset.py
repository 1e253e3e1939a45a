"""A binary DATETIME parameter with a time zone offset is stored without that offset. --control sends the same value as a string."""
import struct

from reproduction import run_reproduction
from sql_client import decode_binary_row

STATEMENT = "INSERT INTO events VALUES (1, ?)"
DATETIME_TYPE_CODE = 12
OFFSET_MINUTES = 120
EXPECTED_TIME = "2020-01-02 01:04:05"


def execute_with_offset(connection):
    """Sends the 13 bytes with which libmysqlclient encodes MYSQL_TIMESTAMP_DATETIME_TZ."""
    connection.send_command(b"\x16" + STATEMENT.encode(), lambda: connection.read_prepare_reply(STATEMENT))
    payload = b"\x17" + struct.pack("<IBIBBH", connection.statement_ids[STATEMENT], 0, 1, 0, 1, DATETIME_TYPE_CODE)
    payload += struct.pack("<BHBBBBBIh", 13, 2020, 1, 2, 3, 4, 5, 0, OFFSET_MINUTES)
    return connection.send_command(payload, lambda: connection.read_result(decode_binary_row))


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE events (id INT PRIMARY KEY, created_at TIMESTAMP NULL)")
    result = root.try_statement(STATEMENT, ["2020-01-02 03:04:05+02:00"]) if is_control else execute_with_offset(root)
    stored_time = str(root.run_sql("SELECT created_at FROM events"))
    yield f"{EXPECTED_TIME}, or an error", f"{result}, and {stored_time}", not result.is_sql_error() and stored_time != EXPECTED_TIME


run_reproduction(reproduce_bug)
