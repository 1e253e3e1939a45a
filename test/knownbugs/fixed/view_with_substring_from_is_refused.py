"""A view with SUBSTRING(s FROM m FOR n) cannot be created, and one of 23a1ea9f cannot be shown. --control writes SUBSTRING(s, m, n)."""
# requires: 23a1ea9f
import os

from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    query = f"SELECT {'SUBSTRING(code, 2, 3)' if is_control else 'SUBSTRING(code FROM 2 FOR 3)'} AS part FROM t"
    new_binary, cluster.binary = cluster.binary, os.environ["RANGEFILL_RELEASED_BINARY"]
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (code VARCHAR(9) PRIMARY KEY)", "INSERT INTO t VALUES ('abcdef')", f"CREATE VIEW earlier AS {query}", "SHOW CREATE VIEW earlier")
    cluster.binary = new_binary
    cluster.stop_nodes()
    cluster.start_nodes()
    root = cluster.open_connection()
    for statement in ("SHOW CREATE VIEW earlier", "SHOW CREATE TABLE earlier", f"CREATE VIEW later AS {query}"):
        result = root.try_statement(statement)
        yield f"no error for `{statement}`", str(result), result.error_code is not None


run_reproduction(reproduce_bug)
