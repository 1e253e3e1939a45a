"""An UPDATE of the primary key gets 1235 for its cascades, although MySQL evaluates WHERE for all rows before it changes that key. --control reads a derived table."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE accounts (id INT PRIMARY KEY)",
                 "CREATE TABLE transfers (id INT PRIMARY KEY, source INT, target INT, FOREIGN KEY (source) REFERENCES accounts (id) ON UPDATE CASCADE, "
                 "FOREIGN KEY (target) REFERENCES accounts (id) ON UPDATE CASCADE)",
                 "INSERT INTO accounts VALUES (1), (2), (3), (4)", "INSERT INTO transfers VALUES (1, 1, 2), (2, 2, 1), (3, 3, 1)")
    table = "(SELECT DISTINCT source, target FROM transfers) pairs" if is_control else "transfers"
    for condition in (f"id IN (SELECT source FROM {table} WHERE target < 1000)", f"EXISTS (SELECT 1 FROM {table} WHERE source = accounts.id AND target < 1000)"):
        root.run_sql("BEGIN")
        yield compare_result(root, f"UPDATE accounts SET id = id + 1000 WHERE {condition}", "OK", accepts_error=False)
        yield compare_result(root, "SELECT id FROM accounts ORDER BY id", "4 | 1001 | 1002 | 1003")
        root.run_sql("ROLLBACK")


run_reproduction(reproduce_bug)
