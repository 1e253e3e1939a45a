"""DELETE ... ORDER BY id LIMIT n on a table that cascades to itself deletes 1 row instead of MySQL 8.4's n. --control omits KEY (day)."""
from reproduction import run_reproduction

# Each case has the clauses, and MySQL's affected rows and remaining rows.
CASES = [("WHERE day < 18 ORDER BY id LIMIT 1000", "18,6"), ("WHERE day IS NOT NULL ORDER BY id LIMIT 10", "10,30"), ("WHERE day <> 7 ORDER BY id LIMIT 10", "10,32")]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql(f"CREATE TABLE comments (id INT PRIMARY KEY, parent_id INT, day INT, {'' if is_control else 'KEY (day),'} FOREIGN KEY (parent_id) REFERENCES comments (id) ON DELETE CASCADE)",
                 "INSERT INTO comments VALUES " + ", ".join(f"({row_id}, {'NULL' if row_id % 3 == 1 else row_id - 1}, {row_id // 3})" for row_id in range(1, 61)))
    for clauses, expected in CASES:
        actual = str(root.run_sql("BEGIN", f"DELETE FROM comments {clauses}", "SELECT ROW_COUNT(), COUNT(*) FROM comments"))
        root.run_sql("ROLLBACK")
        yield f"{expected} after DELETE ... {clauses}", actual, actual != expected


run_reproduction(reproduce_bug)
