"""A few expressions and parameters give another value than in MySQL 8.4, without an error.

--control runs similar statements on which both agree.
"""

import datetime

from reproduction import run_reproduction

# Each case is an expression, its parameters, and the text that MySQL stores for it.
CASES = [
    ("?", [datetime.datetime(2027, 1, 31, 10, 20, 30, 123456)], "2027-01-31 10:20:30"),
    ("CAST(? AS TIME)", ["09:00:00"], "00:00:00"),
    ("PI() = 3.141593", None, "1"),
    ("CAST('0.9999999999999999' AS JSON)", None, "1.0"),
    ("JSON_ARRAY(amount + -amount)", None, "[0]"),
]
CONTROL_CASES = [
    ("?", ["2027-01-31 10:20:30"], "2027-01-31 10:20:30"),
    ("CAST('09:00:00' AS TIME)", None, "09:00:00"),
    ("PI() > 3", None, "1"),
    ("CAST('0.5' AS JSON)", None, "0.5"),
    ("JSON_ARRAY(amount - amount)", None, "[0]"),
]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, label VARCHAR(40), amount DECIMAL(5, 2))", "INSERT INTO t (id, amount) VALUES (1, 1.5)")
    for expression, parameters, expected in CONTROL_CASES if is_control else CASES:
        result = root.try_statement(f"UPDATE t SET label = {expression}", parameters)
        actual = result if result.is_sql_error() else root.run_sql("SELECT label FROM t")
        yield f"{expected} or an error for `{expression}`", actual, not actual.is_sql_error() and str(actual) != expected


run_reproduction(reproduce_bug)
