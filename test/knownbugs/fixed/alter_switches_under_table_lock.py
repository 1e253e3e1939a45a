"""The job of an ALTER TABLE switches the definition while another session holds LOCK TABLES. --control locks after the job."""
# requires: mariadb mariadb-dump
import time

from harness import insert_rows, start_thread, wait_until
from reproduction import run_reproduction


def list_column_names(connection, table):
    return [row[0] for row in connection.run_sql(f"SHOW COLUMNS FROM {table}").rows]


def lock_during_change(cluster, holder, table, lock_mode, is_control):
    """Returns the Future of an ALTER TABLE that exchanges two columns, and the column names at the start of the lock."""
    holder.run_sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, debit INT, credit INT)")
    insert_rows(holder, table, 400, lambda row_id: f"{row_id}, 1, 2")
    holder.run_sql("SET GLOBAL index_build_max_rows_per_second = 100")
    alteration = start_thread(cluster.open_connection().try_statement, f"ALTER TABLE {table} MODIFY debit INT UNSIGNED AFTER credit")
    time.sleep(1.5)
    if is_control:
        alteration.result()
    holder.run_sql(f"LOCK TABLES {table} {lock_mode}")
    column_names = list_column_names(holder, table)
    cluster.open_connection().run_sql("SET GLOBAL index_build_max_rows_per_second = 0")
    wait_until(alteration.done, timeout_seconds=12)
    return alteration, column_names


def reproduce_bug(cluster, is_control):
    holder = cluster.start_with_database()
    values_by_name = {"id": "1", "debit": "1", "credit": "2"}

    # These are the statements of mariadb-dump without --single-transaction.
    alteration, column_names = lock_during_change(cluster, holder, "dumped", "READ", is_control)
    result = holder.try_statement("SELECT * FROM dumped WHERE id = 1")
    holder.run_sql("UNLOCK TABLES")
    alteration.result()
    expected = ",".join(values_by_name[name] for name in column_names)
    yield f"under a READ lock, {expected} for the columns {column_names}", str(result), not result.is_sql_error() and str(result) != expected

    # These are the statements of a dump's restore.
    alteration, column_names = lock_during_change(cluster, holder, "loaded", "WRITE", is_control)
    values_by_name["id"] = "1000"
    insertion = holder.try_statement(f"INSERT INTO loaded VALUES ({', '.join(values_by_name[name] for name in column_names)})")
    holder.run_sql("UNLOCK TABLES")
    alteration.result()
    stored = str(holder.run_sql("SELECT debit, credit FROM loaded WHERE id = 1000"))
    yield "under a WRITE lock, the INSERT stores debit,credit = 1,2", stored, not insertion.is_sql_error() and stored != "1,2"


run_reproduction(reproduce_bug)
