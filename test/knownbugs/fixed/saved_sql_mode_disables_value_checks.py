"""After SET @OLD_SQL_MODE = @@SQL_MODE, SQL_MODE = 'NO_AUTO_VALUE_ON_ZERO', an ordinary session counts as the restore of a dump.

It stores characters outside a column's character set, and discards assignments to generated columns. --control names the variable @saved_mode.
"""
from reproduction import run_reproduction

ERROR_GENERATED_COLUMN_VALUE = 3105


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9) CHARACTER SET utf8mb3, code VARCHAR(9) CHARACTER SET ascii, total INT AS (id + 1))")
    root.run_sql(f"SET @{'saved_mode' if is_control else 'OLD_SQL_MODE'} = @@SQL_MODE, SQL_MODE = 'NO_AUTO_VALUE_ON_ZERO'")
    root.run_sql("INSERT INTO t (id, name, code) VALUES (1, 'a\U0001f600', '\u00e9')")
    actual = str(root.run_sql("SELECT HEX(name), HEX(code) FROM t"))
    yield "613F,3F for characters outside utf8mb3 and ascii", actual, actual != "613F,3F"
    for statement in ("INSERT INTO t (id, total) VALUES (2, 77)", "UPDATE t SET total = 77"):
        result = root.try_statement(statement)
        yield f"error {ERROR_GENERATED_COLUMN_VALUE} for {statement}", str(result), result.error_code != ERROR_GENERATED_COLUMN_VALUE


run_reproduction(reproduce_bug)
