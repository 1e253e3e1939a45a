"""A decrement beside IN or EXISTS whose later assignment reads the column is error 1235 without effect, and runs with ORDER BY. --control omits the index."""
from connectors_support import compare_result
from harness import insert_rows
from reproduction import run_reproduction

CONDITIONS = (
    ("qty > 0 AND id IN (SELECT item_id FROM order_lines)", "840"),
    ("qty > 0 AND NOT EXISTS (SELECT 1 FROM order_lines WHERE item_id = items.id)", "215"),
    ("id IN (1, 2, 3) AND qty > 0 AND EXISTS (SELECT 1 FROM order_lines WHERE item_id = items.id)", "15"),
)


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql(f"CREATE TABLE items (id INT PRIMARY KEY, qty INT, price INT, total INT{'' if is_control else ', KEY (qty)'})",
                 "CREATE TABLE order_lines (id INT PRIMARY KEY, item_id INT, KEY (item_id))")
    insert_rows(root, "items", 100, lambda row_id: f"{row_id}, {row_id % 7}, 5, 0")
    insert_rows(root, "order_lines", 400, lambda row_id: f"{row_id}, {row_id % 80 + 1}")
    for condition, expected_total in CONDITIONS:
        root.run_sql("BEGIN")
        statement = f"UPDATE items SET qty = qty - 1, total = qty * price WHERE {condition}"
        rejected, sums = root.try_statement(statement), str(root.run_sql("SELECT SUM(qty), SUM(total) FROM items"))
        yield "error 1235, and the sums 297,0", f"{rejected}, and the sums {sums}", rejected.error_code != 1235 or sums != "297,0"
        update = root.try_statement(f"{statement} ORDER BY id")
        expected, actual, is_bug = compare_result(root, "SELECT SUM(total) FROM items", expected_total)
        root.run_sql("ROLLBACK")
        yield expected, f"{actual}; UPDATE: {update}", is_bug


run_reproduction(reproduce_bug)
