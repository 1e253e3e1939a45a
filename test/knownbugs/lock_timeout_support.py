"""A drop of an index that meets a writer after its first wait."""
import time
from collections.abc import Iterator

from harness import start_thread, wait_until
from reproduction import FaultCluster


def drop_index_beside_writer(cluster: FaultCluster, key_kind: str, is_control: bool) -> Iterator[tuple[str, str, bool]]:
    waiter = cluster.start_with_database()
    first_writer, second_writer = cluster.open_connection(), cluster.open_connection()
    waiter.run_sql(f"CREATE TABLE t (id INT PRIMARY KEY, amount INT, {key_kind} by_amount (amount))", "SET lock_wait_timeout = 6")
    first_writer.run_sql("BEGIN", "INSERT INTO t VALUES (1, 1)")
    execution = start_thread(waiter.try_statement, "DROP INDEX by_amount ON t")
    time.sleep(2)
    second_writer.run_sql("BEGIN", "INSERT INTO t VALUES (2, 2)", *["COMMIT"] * is_control)
    first_writer.run_sql("COMMIT")
    has_replied = wait_until(execution.done, 40)
    is_listed = "by_amount" in str(first_writer.run_sql("SHOW INDEX FROM t"))
    second_writer.run_sql("INSERT INTO t VALUES (3, 3)", "COMMIT")
    actual = (has_replied, execution.result().error_code, is_listed)
    yield "a reply while the writer is open: success without the index, or 1205 with it", f"{actual}", actual not in ((True, None, False), (True, 1205, True))
