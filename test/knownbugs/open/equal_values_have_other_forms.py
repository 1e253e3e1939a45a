"""A stored -0 and the types of materialized integers differ from MySQL 8.4.

--control runs similar statements on which both agree.
"""

from reproduction import run_reproduction

LONG, LONGLONG = 3, 8
TYPE_CASES = [
    (LONG, "SELECT DISTINCT n > 0 FROM t"),
    (LONGLONG, "SELECT ANY_VALUE(id) FROM t GROUP BY n"),
    (LONG, "WITH RECURSIVE r AS (SELECT id FROM t UNION SELECT id + 0 FROM r) SELECT id FROM r"),
]


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    zero = "0" if is_control else "-0"
    connection.run_sql("CREATE TABLE t (id INT PRIMARY KEY, n INT, amount DOUBLE)", f"INSERT INTO t VALUES (1, 1, {zero}e0), (2, 2, 1)")
    actual = connection.try_statement("SELECT amount FROM t WHERE id = 1")
    yield f"the stored value {zero}", actual, str(actual) != zero
    for expected, text in [(LONGLONG, "SELECT n > 0 FROM t")] if is_control else TYPE_CASES:
        connection.write_packet(b"\x03" + text.encode())
        type_code = connection.read_result(lambda _packet, columns: columns[0][0]).rows[0]
        yield f"type code {expected} for `{text}`", type_code, type_code != expected


run_reproduction(reproduce_bug)
