"""JSON_VALID of a long number is 1 in a scan and 0 through an index. --control stores a number of 17 digits."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    number = "89014103211118510720"[:17 if is_control else None]
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, body VARCHAR(100), KEY by_validity ((JSON_VALID(body))))", f"INSERT INTO t VALUES (1, '{number}'), (2, '{{}}'), (3, 'x')")
    for hint in "IGNORE", "FORCE":
        yield compare_result(root, f"SELECT id FROM t {hint} INDEX (by_validity) WHERE JSON_VALID(body) = 1 ORDER BY id", "1 | 2")
    yield compare_result(root, "SELECT id, JSON_VALID(body) FROM t FORCE INDEX (by_validity) ORDER BY JSON_VALID(body), id", "3,0 | 1,1 | 2,1")


run_reproduction(reproduce_bug)
