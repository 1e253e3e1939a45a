"""A rejected COM_STMT_PREPARE of DDL rolls the transaction back. In MySQL it has no effect, and Connector/J relies on that:
with useServerPrepStmts=true it discards any error of a prepare, and sends the statement as text (emulateUnsupportedPstmts).
COMMIT then succeeds without the earlier writes.

--control omits the prepare.
"""
from reproduction import run_reproduction

STATEMENTS = ["ALTER TABLE u COMMENT = ?", "ALTER TABLE u ADD c VARCHAR(9) DEFAULT ?", "CREATE USER ? IDENTIFIED BY 'secret'", "GRANT SELECT ON d.* TO ?"]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE u (id INT PRIMARY KEY)", "SET autocommit = 0")
    for statement in STATEMENTS:
        root.run_sql("DELETE FROM t", "COMMIT", "INSERT INTO t VALUES (1)")
        prepare_result = None if is_control else root.try_statement(statement, ["alice"])
        results = []
        if prepare_result is None or prepare_result.error_code is not None:
            results.append(root.try_statement(statement.replace("?", "'alice'")))
        results += [root.try_statement("INSERT INTO t VALUES (2)"), root.try_statement("COMMIT")]
        rows, has_failed = str(root.run_sql("SELECT id FROM t ORDER BY id")), any(result.error_code for result in results)
        yield f"`{statement}`: rows 1 | 2, or an error after the prepare", f"rows {rows}; prepare: {prepare_result}", rows != "1 | 2" and not has_failed


run_reproduction(reproduce_bug)
