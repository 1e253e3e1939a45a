"""CREATE VIEW accepts RAND(seed), but no statement can read the view, and the dump of its database fails. --control omits the seed."""
from connectors_support import dump_database, find_mysql_program
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1), (2), (3)")
    creation = root.try_statement(f"CREATE VIEW sample AS SELECT id FROM t WHERE RAND({'' if is_control else 3}) < 0.5")
    if creation.error_code is None:
        result = root.try_statement("SELECT * FROM sample")
        yield "an accepted view can be read", str(result), result.is_sql_error()
    for program in filter(None, (find_mysql_program("mysqldump"), "mariadb-dump")):
        process = dump_database(cluster, "d", program=program)
        yield f"exit status 0 of {program}", f"{process.returncode} {process.stderr.decode()[-200:].strip()}", process.returncode != 0


run_reproduction(reproduce_bug)
