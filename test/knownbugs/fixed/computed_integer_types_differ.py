"""Some computed integers are sent with another type code than in MySQL 8.4. With --control, the expressions are columns."""
# requires: slow

from reproduction import run_reproduction

TINY, LONG, LONGLONG = 1, 3, 8
CASES = [(TINY, "MAX(flag) FROM t"), (LONG, "NULLIF(id, 0) FROM t"), (LONGLONG, "x FROM (SELECT id > 0 x FROM t) q")]
CONTROL_CASES = [(TINY, "flag FROM t"), (LONG, "id FROM t")]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, flag BOOLEAN)", "INSERT INTO t VALUES (1, TRUE)")
    for expected, selection in CONTROL_CASES if is_control else CASES:
        root.write_packet(f"\x03SELECT {selection}".encode())
        type_code = root.read_result(lambda _packet, columns: columns[0][0]).rows[0]
        yield f"type code {expected} for {selection}", type_code, type_code != expected


run_reproduction(reproduce_bug)
