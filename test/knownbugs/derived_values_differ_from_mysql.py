"""A computed zero YEAR is padded, and a BLOB parameter in a derived table cannot be assigned to a JSON column.
A unique key that serves as the primary key is not reported as one.

--control uses another year, a string parameter and a primary key.
"""

from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    year, document = ("2020", "[1]") if is_control else ("0", b"[1]")
    root.run_sql("CREATE TABLE t (model_year YEAR, document JSON)", f"INSERT INTO t VALUES ({year}, NULL)")
    actual = str(root.run_sql("SELECT MIN(model_year) FROM t"))
    yield year, actual, actual != year
    result = root.try_statement("INSERT INTO t SELECT * FROM (SELECT 2021, ? AS document) q", [document])
    yield "OK", result, result.is_sql_error()
    root.run_sql(f"CREATE TABLE codes (code INT NOT NULL {'PRIMARY KEY' if is_control else 'UNIQUE'}, other INT, KEY (other, code))")
    actual = str(root.run_sql("SELECT column_key FROM information_schema.columns WHERE table_name = 'codes' AND column_name = 'code'"))
    yield "PRI", actual, actual != "PRI"


run_reproduction(reproduce_bug)
