"""ADD COLUMN accepts a virtual JSON_VALUE ... RETURNING DATE that an existing row cannot evaluate, and then SELECT * and a dump fail. --control stores a plain date."""
from connectors_support import compare_result, dump_database
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    text = "2024-01-02" if is_control else "2024-01-02T10:11:12+02:00"
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, document JSON)", f"""INSERT INTO t VALUES (1, '{{"at": "{text}"}}')""")
    if root.try_statement("ALTER TABLE t ADD day DATE AS (JSON_VALUE(document, '$.at' RETURNING DATE))").error_code == 1235:
        return
    yield compare_result(root, "SELECT * FROM t", f'1,{{"at": "{text}"}},2024-01-02', accepts_error=False)
    dump = dump_database(cluster, "d")
    yield "exit status 0 of the dump", f"{dump.returncode} {dump.stderr[-160:]}", dump.returncode != 0
    yield compare_result(root, "UPDATE t SET id = 2", "OK", accepts_error=False)
    yield compare_result(root, "DELETE FROM t", "OK", accepts_error=False)


run_reproduction(reproduce_bug)
