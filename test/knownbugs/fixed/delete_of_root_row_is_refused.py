"""A DELETE is error 1235 for a row that its SET NULL changes, although its LIMIT, sort or subquery excludes that row. --control has no child row."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE nodes (id INT PRIMARY KEY, parent_id INT, weight INT, FOREIGN KEY (parent_id) REFERENCES nodes (id) ON DELETE SET NULL)",
                 "CREATE TABLE expired (id INT PRIMARY KEY)", "INSERT INTO expired VALUES (1)",
                 "INSERT INTO nodes VALUES (1, NULL, 0)" + ("" if is_control else ", (2, 1, 0)"))
    for clause in ("ORDER BY id LIMIT 1", "ORDER BY weight", "AND id IN (SELECT id FROM expired)"):
        root.run_sql("BEGIN")
        result = root.try_statement(f"DELETE FROM nodes WHERE parent_id IS NULL {clause}")
        root.run_sql("ROLLBACK")
        yield f"affected_rows=1 for `parent_id IS NULL {clause}`", f"{result}, affected_rows={result.affected_rows}", result.affected_rows != 1


run_reproduction(reproduce_bug)
