"""LOCK TABLES on a view locks only its tables, so another session replaces the view meanwhile. MySQL 8.4 makes it wait. --control replaces another view."""
from reproduction import run_reproduction


def check_lock(holder, other, is_control):
    holder.run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", "CREATE VIEW v AS SELECT id FROM t", "LOCK TABLES v READ")
    other.run_sql("SET lock_wait_timeout = 1")
    result = other.try_statement(f"CREATE OR REPLACE VIEW {'w' if is_control else 'v'} AS SELECT id + 1 AS id FROM t")
    actual = str(holder.try_statement("SELECT id FROM v"))
    yield "1 for the holder of the lock", f"{actual} after {result}", actual != "1"


if __name__ == "__main__":
    run_reproduction(lambda cluster, is_control: check_lock(cluster.start_with_database(), cluster.open_connection(), is_control))
