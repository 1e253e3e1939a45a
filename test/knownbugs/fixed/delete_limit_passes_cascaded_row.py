"""The purge of a table that references itself deletes the rows of MySQL 8.4's plan that reads the key of ORDER BY, whatever other keys exist.

MySQL stops at a row that a cascade has deleted if its statistics prefer a sort. The expected ids are its result without KEY (day), which --control omits.
"""
from connectors_support import compare_result
from reproduction import run_reproduction

# Each case has the clauses and the deleted ids. Each fourth row starts a chain of replies.
CASES = [("WHERE day IN (1, 2, 3) ORDER BY id LIMIT 5", range(3, 13)), ("WHERE day < 18 ORDER BY id LIMIT 3", range(1, 13)),
         ("WHERE day < 18 ORDER BY id LIMIT 1000", range(1, 57)), ("WHERE day < 4 ORDER BY id DESC LIMIT 2", range(10, 13))]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql(f"CREATE TABLE comments (id INT PRIMARY KEY, parent_id INT, day INT, {'' if is_control else 'KEY (day),'} FOREIGN KEY (parent_id) REFERENCES comments (id) ON DELETE CASCADE)",
                 "INSERT INTO comments VALUES " + ", ".join(f"({row_id}, {'NULL' if row_id % 4 == 1 else row_id - 1}, {row_id // 3})" for row_id in range(1, 61)))
    for clauses, deleted_ids in CASES:
        root.run_sql("BEGIN", f"DELETE FROM comments {clauses}")
        yield compare_result(root, "SELECT id FROM comments ORDER BY id", " | ".join(str(row_id) for row_id in range(1, 61) if row_id not in deleted_ids), accepts_error=False)
        root.run_sql("ROLLBACK")


run_reproduction(reproduce_bug)
