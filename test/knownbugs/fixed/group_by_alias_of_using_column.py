"""GROUP BY a name that is both an alias and a column of USING groups by the column, and in MySQL by the alias. --control joins with ON."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE visits (day DATE PRIMARY KEY, hits INT)", "CREATE TABLE sales (day DATE PRIMARY KEY, total INT)",
                 "INSERT INTO visits VALUES ('2024-01-01', 10), ('2024-01-02', 20), ('2024-02-01', 30)",
                 "INSERT INTO sales VALUES ('2024-01-01', 1), ('2024-01-02', 2), ('2024-02-01', 3)")
    join = "JOIN sales ON sales.day = visits.day" if is_control else "JOIN sales USING (day)"
    query = f"SELECT DATE_FORMAT(visits.day, '%Y-%m') AS day, SUM(hits) hits, SUM(total) total FROM visits {join} GROUP BY day"
    yield compare_result(root, f"{query} ORDER BY 1, 2", "2024-01,30,3 | 2024-02,30,3", accepts_error=False)
    root.run_sql(f"CREATE VIEW months AS {query}")
    yield compare_result(root, "SELECT * FROM months ORDER BY 1, 2", "2024-01,30,3 | 2024-02,30,3", accepts_error=False)


run_reproduction(reproduce_bug)
