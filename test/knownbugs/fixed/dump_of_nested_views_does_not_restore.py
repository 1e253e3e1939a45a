"""A dump exits 0 but does not restore if a view reads another whose name sorts later.

A dump first creates each view as a placeholder of constants, against whose types the outer view is then checked.
--control names the inner view so that it is restored first. RANGEFILL_MYSQLD adds the cases for the mysqldump beside that program.
"""
# requires: mariadb mariadb-dump
import os

from connectors_support import dump_database, find_mysql_program, restore_dump
from reproduction import run_reproduction

QUERIES_BY_PROGRAM = {
    "mariadb-dump": ["SELECT id, shipped_at FROM {0} UNION ALL SELECT id, shipped_at FROM shipments"],
    "mysqldump": ["SELECT id FROM {0} WHERE shipped_at >= CURDATE() - INTERVAL 50 YEAR", "SELECT details->>'$.port' AS port FROM {0}"],
}


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    inner_view = "all_shipments" if is_control else "valid_shipments"
    programs = filter(None, ["mariadb-dump", find_mysql_program("mysqldump")])
    cases = [(program, query.format(inner_view)) for program in programs for query in QUERIES_BY_PROGRAM[os.path.basename(program)]]
    for index, (program, query) in enumerate(cases):
        connection.run_sql(f"CREATE DATABASE source_{index}", f"USE source_{index}", "CREATE TABLE shipments (id INT PRIMARY KEY, shipped_at DATETIME, details JSON)",
                           """INSERT INTO shipments VALUES (1, '2026-01-02 03:04:05', '{"port": "DEHAM"}')""",
                           f"CREATE VIEW {inner_view} AS SELECT * FROM shipments WHERE id > 0", f"CREATE VIEW report AS {query}")
        expected = str(connection.run_sql("SELECT * FROM report"))
        dump = dump_database(cluster, f"source_{index}", program=program)
        dump.check_returncode()
        error = restore_dump(cluster, dump.stdout, f"copy_{index}")
        actual = error or str(connection.try_statement(f"SELECT * FROM copy_{index}.report"))
        yield f"{expected} after a restore from {os.path.basename(program)} of `{query}`", actual, actual != expected


run_reproduction(reproduce_bug)
