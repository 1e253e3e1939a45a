"""HAVING on an aggregate, and the ON of an outer join, convert a string to FLOAT(M,D), which MySQL does not. --control uses an exact FLOAT."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    price, expected_rows = ("19.5", ["1", "1"]) if is_control else ("19.99", ["no rows", "NULL"])
    root.run_sql("CREATE TABLE rates (id INT PRIMARY KEY, price FLOAT(7,2))", f"INSERT INTO rates VALUES (1, {price}), (2, 0)")
    statements = [f"SELECT COUNT(*), MAX(price) AS highest FROM rates WHERE id = 1 HAVING highest = '{price}'",
                  f"SELECT b.id FROM rates a LEFT JOIN rates b ON b.price = '{price}' WHERE a.id = 1"]
    for statement, expected in zip(statements, expected_rows, strict=True):
        result = root.try_statement(statement)
        yield f"{expected} for `{statement}`", str(result), str(result).split(",")[0] != expected


run_reproduction(reproduce_bug)
