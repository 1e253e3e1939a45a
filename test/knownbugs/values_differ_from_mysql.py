"""A long number in JSON text, and PI() as a string in a default, have other digits than in MySQL 8.4.
There, a parameter of the wrong type also changes the type of the others, and IN misses a TIME that equals a string parameter.
Its CAST(? AS TIME) loses a time that is also a date, and its IN ignores a time zone offset. It keeps the sign of a stored -0.
It skips an UPDATE to an equal JSON document, and compares IN with each branch of a UNION in that branch's type.

--control runs similar statements on which both agree.
"""

from reproduction import run_reproduction

# Each case is an expression, and the text that MySQL stores for it.
CASES = [("CAST('0.9999999999999999' AS JSON)", "1.0"), ("DEFAULT", "3.141593")]
CONTROL_CASES = [("CAST('0.5' AS JSON)", "0.5"), ("CONCAT(PI())", "3.141593")]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, label VARCHAR(40) DEFAULT (CONCAT(PI())))", "INSERT INTO t VALUES (1, NULL)")
    for expression, expected in CONTROL_CASES if is_control else CASES:
        result = root.try_statement(f"UPDATE t SET label = {expression}")
        actual = result if result.is_sql_error() else root.run_sql("SELECT label FROM t")
        yield f"{expected} or an error for `{expression}`", actual, not actual.is_sql_error() and str(actual) != expected
    root.run_sql("CREATE TABLE shops (name CHAR(9), opens TIME)", "INSERT INTO shops VALUES ('1', '01:00:00')")
    lower_bound, expected = ("a", "0") if is_control else (0, "1")
    actual = root.try_statement("SELECT SUM(opens > ?) FROM shops WHERE name NOT BETWEEN ? AND ?", ["2024-02-29 12:00:00", lower_bound, "b"])
    yield f"{expected} or an error for lower_bound={lower_bound!r}", actual, not actual.is_sql_error() and str(actual) != expected
    condition, expected = ("opens = ? OR opens = ?", "1") if is_control else ("opens IN (?, ?)", "0")
    actual = root.try_statement(f"SELECT COUNT(*) FROM shops WHERE {condition}", ["01:00:00", "02:00:00"])
    yield f"{expected} or an error for `{condition}`", actual, not actual.is_sql_error() and str(actual) != expected
    parameter, expected = ("09:30:00", "09:30:00") if is_control else ("09:00:00", "00:00:00")
    result = root.try_statement("UPDATE t SET label = CAST(? AS TIME)", [parameter])
    actual = result if result.is_sql_error() else root.run_sql("SELECT label FROM t")
    yield f"{expected} or an error for `CAST(? AS TIME)` of {parameter}", actual, not actual.is_sql_error() and str(actual) != expected
    zero, offset, one = ("0", "", "1") if is_control else ("-0", "-05:00", "1.0")
    root.run_sql("CREATE TABLE readings (amount DOUBLE, instant DATETIME, document JSON)", f"INSERT INTO readings VALUES ({zero}e0, '2020-01-01', '1')")
    root.run_sql(f"UPDATE readings SET document = '{one}'")
    for expression, expected in [
        ("amount", zero), ("document", "1"), (f"instant IN ('2020-01-01 00:00:00{offset}', '2021-01-01')", "1"), (f"'{one}' IN (SELECT 1 UNION SELECT 'x')", "1"),
    ]:
        actual = root.try_statement(f"SELECT {expression} FROM readings")
        yield f"{expected} or an error for `{expression}`", actual, not actual.is_sql_error() and str(actual) != expected


run_reproduction(reproduce_bug)
