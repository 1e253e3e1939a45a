"""Two dumps that exit with 0 do not restore. --control omits --compatible=ansi, and writes NOT for the ! of MariaDB's view text."""
# requires: mariadb mariadb-dump
from connectors_support import dump_database, restore_dump
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, doubled INT AS (id * 2) STORED)", "INSERT INTO t (id) VALUES (1)")
    dump = dump_database(cluster, "d", *([] if is_control else ["--compatible=ansi"]))
    error_message = restore_dump(cluster, dump.stdout, "restored") if dump.returncode == 0 else ""
    yield "a dump of a generated column that fails or restores", error_message or f"exit status {dump.returncode}", bool(error_message)
    # A MariaDB 10.11 server prints NOT EXISTS in this form.
    result = root.try_statement(f"CREATE VIEW v AS select `t`.`id` AS `id` from `t` where {'not ' if is_control else '!'}exists(select 1 from `t` `q` where `q`.`id` = `t`.`id` + 5 limit 1)")
    yield "OK for the view of a MariaDB server's dump", str(result), result.error_code is not None


run_reproduction(reproduce_bug)
