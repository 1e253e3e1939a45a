"""A FLOAT(M,D) column does not equal its value in BETWEEN with strings, nor where a subquery compares it with a DOUBLE. MySQL 8.4 finds the row.

--control uses DECIMAL literals.
"""
from reproduction import run_reproduction

# Each case is a condition and its control.
CASES = [
    ("19.99e0 IN (SELECT price FROM rates)", "19.99 IN (SELECT price FROM rates)"),
    ("price BETWEEN '19.99' AND '19.99'", "price BETWEEN 19.99 AND 19.99"),
    ("price = (SELECT 19.99e0)", "price = (SELECT 19.99)"),
]


def check_cases(connection, is_control):
    connection.run_sql("CREATE TABLE rates (id INT PRIMARY KEY, price FLOAT(7,2))", "INSERT INTO rates VALUES (1, 19.99)")
    for condition, control_condition in CASES:
        statement = f"SELECT id FROM rates WHERE {control_condition if is_control else condition}"
        actual = connection.run_sql(statement)
        yield f"1 for `{statement}`", actual, str(actual) != "1"


if __name__ == "__main__":
    run_reproduction(lambda cluster, is_control: check_cases(cluster.start_with_database(), is_control))
