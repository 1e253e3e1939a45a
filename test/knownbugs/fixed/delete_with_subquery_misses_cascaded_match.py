"""A DELETE keeps the rows that its SET NULL makes match, if that conjunct has a subquery. --control replaces the subquery by a constant."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE nodes (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES nodes (id) ON DELETE SET NULL)",
                 "CREATE TABLE expired (id INT PRIMARY KEY)", "INSERT INTO expired VALUES (7)", "INSERT INTO nodes VALUES (1, NULL), (2, 1), (3, 2)")
    values = "7" if is_control else "SELECT id FROM expired"
    result = root.try_statement(f"DELETE FROM nodes WHERE parent_id IS NULL OR id IN ({values})")
    yield "affected_rows=3 as in MySQL, or error 1235", f"{result}, affected_rows={result.affected_rows}", result.error_code != 1235 and result.affected_rows != 3


run_reproduction(reproduce_bug)
