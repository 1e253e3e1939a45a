"""Two point lookups in one common table with DISTINCT hold the whole table in memory. --control defines it once for each lookup."""
import os

from reproduction import run_reproduction

BATCH_ROW_COUNT = 1 << 15


def reproduce_bug(cluster, is_control):
    os.environ["RANGEFILL_MAX_HEAP_BYTES"] = str(256 << 20)
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(250))", "INSERT INTO t VALUES (1, REPEAT('x', 250))",
                 *[f"INSERT INTO t SELECT id + {1 << exponent}, note FROM t" for exponent in range(15)],
                 *[f"INSERT INTO t SELECT id + {batch * BATCH_ROW_COUNT}, note FROM t WHERE id <= {BATCH_ROW_COUNT}" for batch in range(1, 16)])
    query = "SELECT DISTINCT id, note FROM t"
    result = root.try_statement(f"WITH a AS ({query}), b AS ({query}) SELECT id FROM a WHERE id = 5 UNION ALL SELECT id FROM {'b' if is_control else 'a'} WHERE id = 9")
    yield "5 | 9, as in MySQL and 23a1ea9f", str(result), str(result) != "5 | 9"


run_reproduction(reproduce_bug)
