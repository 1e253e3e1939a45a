"""lock_wait_timeout and KILL QUERY end each wait of a schema change for another session. The change has no effect, and its connection stays open.

--control ends each blocker before the statement.
"""
from harness import require_condition, start_thread
from reproduction import run_reproduction

WRITER, LOCKER = ["BEGIN", "UPDATE orders SET amount = amount + 1"], ["LOCK TABLES orders WRITE"]
TIMEOUT_SECONDS = 40
TIMED_STATEMENTS = [
    ("SELECT id FROM orders", LOCKER),
    ("CREATE INDEX by_both ON orders (amount, id)", WRITER),
    ("DROP INDEX by_amount ON orders", WRITER),
    ("ALTER TABLE orders MODIFY amount INT NOT NULL", WRITER),
    ("RENAME TABLE orders TO former, totals TO orders", WRITER),
    ("DROP TABLE totals, orders", LOCKER),
    ("TRUNCATE TABLE orders", LOCKER),
    ("LOCK TABLES orders WRITE", LOCKER),
    ("LOCK TABLES orders READ", LOCKER),
]


def run_blocked(waiter, statement, interrupt=lambda: None):
    """Returns the statement's error code, or "no reply", and the thread that executes it."""
    execution = start_thread(waiter.try_statement, statement)
    interrupt()
    try:
        return execution.result(TIMEOUT_SECONDS).error_code, execution
    except TimeoutError:
        return "no reply", execution


def reproduce_bug(cluster, is_control):
    waiter = cluster.start_with_database()
    holder, observer = cluster.open_connection(), cluster.open_connection()
    waiter.run_sql("CREATE TABLE orders (id INT PRIMARY KEY, amount INT, KEY by_amount (amount))", "INSERT INTO orders VALUES (1, 1)",
                   "CREATE TABLE totals (id INT PRIMARY KEY)", "SET lock_wait_timeout = 1")
    if is_control:
        result = waiter.try_statement(TIMED_STATEMENTS[0][0])
        yield "OK without a blocker", result, result.error_code is not None
        return
    definition = observer.run_sql("SHOW CREATE TABLE orders").rows
    for statement, blockers in TIMED_STATEMENTS:
        holder.run_sql(*blockers)
        error_code, execution = run_blocked(waiter, statement)
        holder.run_sql("ROLLBACK", "UNLOCK TABLES")
        execution.result()
        require_condition(lambda: "rolling" not in cluster.run_command("job", "list"), "the end of the rollback", 60)
        yield f"1205 for `{statement}`", error_code, error_code != 1205
        if error_code != 1205:
            return
    final_definition = observer.run_sql("SHOW CREATE TABLE orders").rows
    yield "an unchanged definition", final_definition, final_definition != definition

    waiter.run_sql("SET lock_wait_timeout = DEFAULT")
    connection_id = waiter.run_sql("SELECT CONNECTION_ID()").rows[0][0]
    holder.run_sql(*WRITER)

    def kill_started_drop():
        require_condition(lambda: not observer.run_sql("SHOW TABLES LIKE 'orders'").rows, "the start of the drop", TIMEOUT_SECONDS)
        observer.run_sql(f"KILL QUERY {connection_id}")

    error_code, _ = run_blocked(waiter, "DROP TABLE orders", kill_started_drop)
    yield "OK for a DROP TABLE that is killed after its start", error_code, error_code is not None


run_reproduction(reproduce_bug)
