"""An INSERT ... SELECT that fails at its first row keeps the ids of all its rows if another statement has taken a later id. That exhausts a SMALLINT column.

With --control, the statements do not overlap.
"""

from harness import insert_rows, start_thread
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root, loader = cluster.start_with_database(), cluster.open_connection()
    root.run_sql("CREATE TABLE t (id SMALLINT AUTO_INCREMENT PRIMARY KEY, code INT UNIQUE)", "CREATE TABLE s (code INT PRIMARY KEY)", "INSERT INTO t (code) VALUES (1)")
    insert_rows(root, "s", 10000, str)
    for _ in range(10):
        load = start_thread(loader.try_statement, "INSERT INTO t (code) SELECT code FROM s")
        while not is_control and not load.done():
            root.try_statement("INSERT INTO t (code) VALUES (NULL)")
        load.result()
    root.try_statement("INSERT INTO t (code) VALUES (NULL)")
    skipped_count = int(str(root.run_sql("SELECT MAX(id) - COUNT(*) FROM t")))
    yield "fewer than 1,000 skipped ids", skipped_count, skipped_count >= 1000


run_reproduction(reproduce_bug)
