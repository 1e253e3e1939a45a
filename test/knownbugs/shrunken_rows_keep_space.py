"""An UPDATE that shrinks the few large rows of a table frees nothing, although they are 99% of its bytes.

--control deletes those rows.
"""

import contextlib
import os

from harness import insert_rows, require_condition, wait_until
from reproduction import run_reproduction

LARGE_ROW_COUNT = 60
ROWS_PER_LARGE_ROW = 100


def reproduce_bug(cluster, is_control):
    def measure_segment_mebibytes():
        while True:
            with contextlib.suppress(FileNotFoundError):
                return sum(map(os.path.getsize, cluster.list_segment_files("store-1"))) >> 20
    os.environ["RANGEFILL_GC_RETENTION"] = "2s"
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, attachment LONGBLOB)", "BEGIN")
    insert_rows(root, "t", LARGE_ROW_COUNT * ROWS_PER_LARGE_ROW, lambda row_id: f"{row_id}, NULL")
    for index in range(LARGE_ROW_COUNT):
        root.run_sql(f"UPDATE t SET attachment = x'{os.urandom(1 << 20).hex()}' WHERE id = {1 + index * ROWS_PER_LARGE_ROW}")
    root.run_sql("COMMIT")
    require_condition(lambda: measure_segment_mebibytes() >= LARGE_ROW_COUNT, "a compaction into segment files")
    root.run_sql(("DELETE FROM t" if is_control else "UPDATE t SET attachment = NULL") + " WHERE attachment IS NOT NULL")
    is_freed = wait_until(lambda: measure_segment_mebibytes() < LARGE_ROW_COUNT // 2, 60)
    yield f"less than {LARGE_ROW_COUNT // 2} MiB of segment files within 60 s", f"{measure_segment_mebibytes()} MiB", not is_freed


run_reproduction(reproduce_bug)
