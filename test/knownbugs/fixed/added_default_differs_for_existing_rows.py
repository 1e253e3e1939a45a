"""ADD COLUMN gives existing rows another value of its default than new rows get. --control adds the columns before the first row."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    insertion = "INSERT INTO t (id, price, title) VALUES ({}, 1.5, 'C++ $5!')"
    change = ("ALTER TABLE t ADD slug VARCHAR(30) DEFAULT (REGEXP_REPLACE(title, '[[:punct:]]', '')), ADD label VARCHAR(30) DEFAULT (ROUND(price, 4)), "
              "ADD share DECIMAL(20,12) DEFAULT (ROUND(price, 9) / 7), ADD area VARCHAR(30) DEFAULT (CONCAT(PI() * price))")
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, price DECIMAL(6,2), title VARCHAR(30))", *([] if is_control else [insertion.format(1)]))
    if root.try_statement(change).error_code == 1235:
        return
    root.run_sql(*([insertion.format(1)] if is_control else []), insertion.format(2))
    for column, expected in (("slug", "C++ $5"), ("label", "1.50"), ("share", "0.214285714000"), ("area", "4.712389")):
        yield compare_result(root, f"SELECT {column} FROM t ORDER BY id", f"{expected} | {expected}")


run_reproduction(reproduce_bug)
