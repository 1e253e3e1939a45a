"""A DELETE that waits for the switch of its table's rewrite misses a child row that commits meanwhile, and leaves an orphan.

--control changes the parent table without a rewrite, which has the same switch but keeps the keyspace.
"""
import itertools
import time

from harness import insert_rows, start_thread
from reproduction import run_reproduction

PARENT_COUNT = 200


def run_transactions_beside_change(cluster, clause, parent_ids):
    """Overlaps transactions so that each version of parents, and thus also its pause, waits for one that has inserted a child."""
    def begin_transaction(connection, statement):
        connection.run_sql("BEGIN")
        return connection.try_statement(statement)

    deleter, current_inserter, next_inserter = (cluster.open_connection() for _ in range(3))
    parent_id = next(parent_ids)
    begin_transaction(current_inserter, f"INSERT INTO children VALUES ({parent_id}, {parent_id})")
    change = start_thread(cluster.open_connection().run_sql, f"ALTER TABLE parents {clause}")
    while not change.done():
        time.sleep(0.25)
        deletion = start_thread(begin_transaction, deleter, f"DELETE FROM parents WHERE id = {parent_id}")
        parent_id = next(parent_ids)
        insertion = start_thread(begin_transaction, next_inserter, f"INSERT INTO children VALUES ({parent_id}, {parent_id})")
        time.sleep(0.1)
        current_inserter.try_statement("COMMIT")
        deletion.result()
        deleter.try_statement("COMMIT")
        insertion.result()
        current_inserter, next_inserter = next_inserter, current_inserter
    current_inserter.try_statement("COMMIT")
    change.result()


def reproduce_bug(cluster, is_control):
    root, parent_ids = cluster.start_with_database(), itertools.count(1)
    root.run_sql("CREATE TABLE parents (id INT PRIMARY KEY)")
    insert_rows(root, "parents", PARENT_COUNT, str)
    for action in ("CASCADE", "RESTRICT"):
        root.run_sql(f"CREATE TABLE children (id INT PRIMARY KEY, parent_id INT NOT NULL, FOREIGN KEY (parent_id) REFERENCES parents (id) ON DELETE {action})")
        for attempt in range(3):
            run_transactions_beside_change(cluster, f"ADD COLUMN {action}_{attempt} INT" if is_control else "FORCE", parent_ids)
            orphans = root.run_sql("SELECT id, parent_id FROM children WHERE parent_id NOT IN (SELECT id FROM parents)").rows
            if orphans:
                break
        yield f"no orphan with ON DELETE {action}", f"orphans={orphans} after change_count={attempt + 1}", bool(orphans)
        root.run_sql("DROP TABLE children")


run_reproduction(reproduce_bug)
