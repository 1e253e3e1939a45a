"""A dump holds the line breaks of a view's text, so the restoring client changes that text or runs a line of it as its own command.

--control writes each view on one line. RANGEFILL_MYSQLD adds the case for the mysql client beside that program.
"""
# requires: mariadb mariadb-dump
import os

from connectors_support import dump_database, find_mysql_program, restore_dump
from reproduction import run_reproduction

QUERIES_BY_CLIENT = {
    "mariadb": ["SELECT HEX(CONCAT(status, '\r\n')) AS csv_line FROM imports", "SELECT id,\ndelimiter\nFROM imports"],
    # After an empty line, this client runs `status` as its command of that name.
    "mysql": ["SELECT id,\n\n  status\nFROM imports"],
}


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    cases = [(client, query) for client in filter(None, ["mariadb", find_mysql_program("mysql")]) for query in QUERIES_BY_CLIENT[os.path.basename(client)]]
    for index, (client, query) in enumerate(cases):
        if is_control:
            query = query.replace("\r\n", "\\r\\n").replace("\n", " ")
        connection.run_sql(f"CREATE DATABASE source_{index}", f"USE source_{index}", "CREATE TABLE imports (id INT PRIMARY KEY, status VARCHAR(10), `delimiter` CHAR(1))",
                           "INSERT INTO imports VALUES (1, 'open', ';')", f"CREATE VIEW report AS {query}")
        expected = str(connection.run_sql("SELECT * FROM report"))
        dump = dump_database(cluster, f"source_{index}")
        dump.check_returncode()
        actual = restore_dump(cluster, dump.stdout, f"copy_{index}", program=client) or str(connection.try_statement(f"SELECT * FROM copy_{index}.report"))
        yield f"{expected} after {os.path.basename(client)} has restored {query!r}", actual, actual != expected


run_reproduction(reproduce_bug)
