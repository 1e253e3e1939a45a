"""A few function forms, and a CHECK with PI() outside a dump's sql_mode (as in a --compact dump), are rejected where MySQL 8.4 accepts them.

--control runs similar statements on which both agree.
"""

from reproduction import run_reproduction

# Each case is a query without SELECT, its control, and MySQL's result for both.
CASES = [
    ("JSON_VALUE('[1.5]', '$[0]' RETURNING DECIMAL(4,2))", "CAST(JSON_VALUE('[1.5]', '$[0]') AS DECIMAL(4,2))", "1.50"),
    ("STR_TO_DATE('200442 Monday', '%X%V %W')", "STR_TO_DATE('20041018', '%Y%m%d')", "2004-10-18"),
    ("RAND(42) < 1", "RAND() < 1", "1"),
    ("REGEXP_REPLACE('007', '^0*', '')", "REGEXP_REPLACE('007', '^0+', '')", "7"),
]


def check_cases(connection, is_control):
    for query, control_query, expected in CASES:
        statement = f"SELECT {control_query if is_control else query}"
        actual = connection.try_statement(statement)
        yield f"{expected} for `{statement}`", actual, str(actual) != expected
    if is_control:
        connection.run_sql("SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'")
    actual = connection.try_statement("CREATE TABLE angles (angle DECIMAL(7,6) CHECK (angle <= 2 * PI()))")
    yield "OK for a CHECK with PI()", actual, actual.is_sql_error()


if __name__ == "__main__":
    run_reproduction(lambda cluster, is_control: check_cases(cluster.start_with_database(), is_control))
