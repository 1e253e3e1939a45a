"""A FLOAT(M,D) column does not equal the parameter that was inserted into it, so SELECT, UPDATE and DELETE miss the row. --control uses literals."""
from reproduction import run_reproduction

PRICE = "19.99"


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE rates (id INT PRIMARY KEY, price FLOAT(7,2))")

    def run_with_price(statement):
        return root.try_statement(statement.replace("?", PRICE)) if is_control else root.try_statement(statement, [PRICE])

    if run_with_price("INSERT INTO rates VALUES (1, ?)").error_code is not None:
        raise RuntimeError(f"the INSERT of price={PRICE} failed")
    for operator, expected_rows in (("=", "1"), (">=", "1"), ("<", "no rows")):
        result = run_with_price(f"SELECT id FROM rates WHERE price {operator} ?")
        yield f"{expected_rows} for price {operator} {PRICE}", str(result), not result.is_sql_error() and str(result) != expected_rows
    result = run_with_price("DELETE FROM rates WHERE price <> ?")
    yield f"affected_rows=0 for DELETE of price <> {PRICE}", f"{result}, affected_rows={result.affected_rows}", result.affected_rows != 0


run_reproduction(reproduce_bug)
