"""A killed ALTER TABLE that replaces a unique key by a plain one reports success while the unique key still rejects rows. --control kills nothing."""
import time

from harness import start_thread, wait_until
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    connection, writers = cluster.open_connection(), [cluster.open_connection(), cluster.open_connection()]
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, amount INT, UNIQUE KEY old_key (amount))", "INSERT INTO t VALUES (0, 0)")
    connection_id = connection.run_sql("SELECT CONNECTION_ID()").rows[0][0]
    writers[0].run_sql("BEGIN", "INSERT INTO t VALUES (1, 1)")
    execution = start_thread(connection.try_statement, "ALTER TABLE t DROP INDEX old_key, ADD INDEX new_key (amount)")
    # Overlapping writers advance the job by one version each, until one of them delays the drop of old_key.
    for row_id in range(2, 20):
        if wait_until(lambda: "new_key" in str(root.run_sql("SHOW INDEX FROM t")), 2):
            break
        writers[1].run_sql("BEGIN", f"INSERT INTO t VALUES ({row_id}, {row_id})")
        writers[0].run_sql("COMMIT")
        writers.reverse()
    time.sleep(1)
    if execution.done():
        raise RuntimeError(f"expected a waiting ALTER TABLE, got {execution.result()}")
    if not is_control:
        root.run_sql(f"KILL QUERY {connection_id}")
    if not wait_until(execution.done, 15):
        writers[0].run_sql("COMMIT")
    result = execution.result()
    time.sleep(3)
    index_names = [row[2] for row in root.run_sql("SHOW INDEX FROM t").rows]
    insertion = root.try_statement("INSERT INTO t VALUES (100, 0)")
    yield ("no 1062 after the success of ALTER TABLE", f"alter={result} index_names={index_names} insert={insertion}",
           result.error_code is None and insertion.error_code is not None)


run_reproduction(reproduce_bug)
