"""MODIFY of an operand yields the rounded quotient that CREATE TABLE rejects, with other digits than MySQL's. --control rounds to 4 digits."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    expression = f"ROUND(amount / parts, {4 if is_control else 7})"
    root.run_sql(f"CREATE TABLE t (id INT PRIMARY KEY, amount DOUBLE, parts INT, share DECIMAL(20,10) AS ({expression}) STORED)", "INSERT INTO t (id, amount, parts) VALUES (1, 1, 3)")
    if root.try_statement("ALTER TABLE t MODIFY amount DECIMAL(10,2)").error_code == 1235:
        return
    root.run_sql("INSERT INTO t (id, amount, parts) VALUES (2, 2, 3)")
    yield compare_result(root, "SELECT share FROM t ORDER BY id", "0.3333000000 | 0.6667000000" if is_control else "0.3333330000 | 0.6666670000")
    yield compare_result(root, f"SELECT COUNT(*) FROM t WHERE share = {expression}", "2")


run_reproduction(reproduce_bug)
