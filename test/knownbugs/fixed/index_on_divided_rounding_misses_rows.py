"""An index on a quotient of ROUND(decimal, more digits than its scale) changes a query's answer. --control rounds to the column's scale."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    expression = f"CAST(ROUND(price, {2 if is_control else 8}) / quantity AS DECIMAL(20,12))"
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, price DECIMAL(8,2), quantity INT)",
                 "INSERT INTO t VALUES (1, 1.50, 7), " + ", ".join(f"({row_id}, {row_id}, 1)" for row_id in range(2, 500)))
    value = root.run_sql(f"SELECT {expression} FROM t WHERE id = 1").rows[0][0]
    query = f"SELECT id FROM t WHERE {expression} = {value}"
    yield compare_result(root, query, "1")
    if root.try_statement(f"CREATE INDEX by_unit_price ON t (({expression}))").error_code != 1235:
        yield compare_result(root, query, "1")


run_reproduction(reproduce_bug)
