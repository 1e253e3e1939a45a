"""After one burst of ten concurrent get-or-create transactions for one key, the next FOR UPDATE of that key locks the whole table.

Writers of other rows then time out, NOWAIT fails and SKIP LOCKED returns no row, until such a transaction commits. --control has a burst of three.
"""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    holder = cluster.start_with_database()
    holder.run_sql("CREATE TABLE t (id INT PRIMARY KEY, v INT, w INT, KEY (v))", "INSERT INTO t VALUES (1, 0, 0), (2, 0, 0), (3, 0, 0)")
    clients = [cluster.open_connection() for _ in range(3 if is_control else 10)]
    for index, client in enumerate(clients):
        client.run_sql("SET innodb_lock_wait_timeout = 2", "BEGIN", "SELECT id FROM t FORCE INDEX (v) WHERE v = 7 FOR UPDATE", f"INSERT INTO t VALUES ({100 + index}, 7, 0)")
    outcomes = [client.try_statement("COMMIT").error_code for client in clients]
    print("error codes of the burst:", outcomes)
    other = clients[0]
    for round_index in range(3):
        holder.run_sql("BEGIN", "SELECT id FROM t FORCE INDEX (v) WHERE v = 7 FOR UPDATE")
        for statements, expected in ((["UPDATE t SET w = w + 1 WHERE id = 2"], "OK"), (["BEGIN", "SELECT id FROM t WHERE id = 3 FOR UPDATE NOWAIT"], "3"),
                                     (["BEGIN", "SELECT id FROM t WHERE id <= 3 FOR UPDATE SKIP LOCKED"], "1 | 2 | 3")):
            actual = [str(other.try_statement(statement)) for statement in statements][-1]
            other.run_sql("ROLLBACK")
            yield f"round {round_index}, beside a lock of row 100: {expected} for `{statements[-1]}`", actual, actual != expected
        holder.run_sql("ROLLBACK" if round_index == 0 else "COMMIT")


run_reproduction(reproduce_bug)
