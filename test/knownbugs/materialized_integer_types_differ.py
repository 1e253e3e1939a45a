"""Where MySQL stores an integer expression in a temporary table, it sends another type code. The values are equal.

With --control, the query has no temporary table.
"""

from reproduction import run_reproduction

LONG, LONGLONG = 3, 8
CASES = [
    (LONG, "SELECT DISTINCT n > 0 FROM t"),
    (LONGLONG, "SELECT ANY_VALUE(id) FROM t GROUP BY n"),
    (LONG, "WITH RECURSIVE r AS (SELECT id FROM t UNION SELECT id + 0 FROM r) SELECT id FROM r"),
]


def check_cases(connection, is_control):
    connection.run_sql("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 1), (2, 2)")
    for expected, text in [(LONGLONG, "SELECT n > 0 FROM t")] if is_control else CASES:
        connection.write_packet(b"\x03" + text.encode())
        type_code = connection.read_result(lambda _packet, columns: columns[0][0]).rows[0]
        yield f"type code {expected} for {text}", type_code, type_code != expected


if __name__ == "__main__":
    run_reproduction(lambda cluster, is_control: check_cases(cluster.start_with_database(), is_control))
