"""mariadb-dump --skip-tz-utc exits 0, but its dump of a table with a generated column does not restore.

--control omits the flag.
"""
# requires: mariadb mariadb-dump
from connectors_support import dump_database, restore_dump
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    connection.run_sql("CREATE TABLE parcels (id INT PRIMARY KEY, grams INT, kilograms INT AS (grams DIV 1000))", "INSERT INTO parcels (id, grams) VALUES (1, 5000)")
    dump = dump_database(cluster, "d", *([] if is_control else ["--skip-tz-utc"]))
    if dump.returncode != 0:
        yield "a failed dump, or one that restores", f"dump exit status {dump.returncode}", False
        return
    actual = restore_dump(cluster, dump.stdout, "restored") or str(connection.run_sql("SELECT * FROM restored.parcels"))
    yield "1,5000,5", actual, actual != "1,5000,5"


run_reproduction(reproduce_bug)
