"""A transaction's read through an index is protected only by a marker in that index. After DROP INDEX, a backdated writer no longer tests it, and write skew commits.

--control keeps the index.
"""
import time

from harness import start_thread
from reproduction import run_reproduction

# A case has the isolation level of the second transaction, the locking clause of both checks, and whether the drop starts before the first transaction.
CASES = [("REPEATABLE READ", "FOR UPDATE", False), ("REPEATABLE READ", "FOR SHARE", False), ("SERIALIZABLE", "FOR UPDATE", False), ("REPEATABLE READ", "FOR UPDATE", True)]


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second, operator = cluster.open_connection(), cluster.open_connection()
    for number, (isolation, clause, is_drop_early) in enumerate(CASES):
        bookings, closures = f"bookings_{number}", f"closures_{number}"
        for table in (bookings, closures):
            second.run_sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, room INT, KEY by_room (room))", f"INSERT INTO {table} VALUES " + ",".join(f"({row_id}, {row_id})" for row_id in range(10, 60)))

        def drop_index(table=bookings):
            if not is_control:
                operator.run_sql(f"DROP INDEX by_room ON {table}")

        second.run_sql(f"SET TRANSACTION ISOLATION LEVEL {isolation}", "BEGIN", f"SELECT COUNT(*) FROM {bookings} WHERE room = 1 {clause}")
        if is_drop_early:
            # The drop waits for second, after the index has ceased to be public.
            drop = start_thread(drop_index)
            while not is_control and "by_room" in str(first.run_sql(f"SHOW CREATE TABLE {bookings}").rows):
                time.sleep(0.05)
        first.run_sql("BEGIN", f"SELECT COUNT(*) FROM {closures} WHERE room = 1 {clause}")
        second.run_sql(f"INSERT INTO {closures} VALUES (1, 1)", "COMMIT")
        (drop if is_drop_early else start_thread(drop_index)).result()
        result = first.try_statement(f"INSERT INTO {bookings} VALUES (1, 1)")
        if result.error_code is None:
            result = first.try_statement("COMMIT")
        first.run_sql("ROLLBACK")
        rows = second.run_sql(f"SELECT (SELECT COUNT(*) FROM {bookings} WHERE room = 1), (SELECT COUNT(*) FROM {closures} WHERE room = 1)").rows
        yield (f"{isolation}, {clause}, is_drop_early={is_drop_early}: error 1213, since each transaction has found no row of the other",
               f"{result}; bookings and closures of the room: {rows}", result.error_code != 1213)


run_reproduction(reproduce_bug)
