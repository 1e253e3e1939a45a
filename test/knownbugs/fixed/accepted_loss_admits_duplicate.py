"""After `range recover`, a unique index admits a duplicate until a worker has verified it.

With --control, the surviving store has missed no write.
"""
# requires: slow

from harness import require_condition
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database("--stores", "5")
    root.run_sql("CREATE TABLE users (id INT PRIMARY KEY, code INT, UNIQUE KEY by_code (code))", "CREATE TABLE profiles (id INT PRIMARY KEY)")
    cluster.separate_ranges("d.users")
    cluster.run_command("range", "check")
    cluster.run_command("cluster", "stop-node", "worker-1")
    if not is_control:
        cluster.run_command("cluster", "stop-node", "store-3")
    root.run_sql("BEGIN", "INSERT INTO users VALUES (1, 7)", "INSERT INTO profiles VALUES (1)", "COMMIT")
    root.run_sql("SELECT * FROM users FORCE INDEX (PRIMARY)", "SELECT SLEEP(1)")
    cluster.kill_nodes("store-1", "store-2")
    cluster.try_restart_nodes("store-3")
    require_condition(lambda: cluster.try_command("range", "recover", "--accept-loss-of", "store-1,store-2").returncode == 0, "exit status 0 for `range recover`")
    write = root.try_statement("INSERT INTO users VALUES (2, 7)")
    users = root.run_sql("SELECT * FROM users FORCE INDEX (PRIMARY)")
    yield "one row with code=7", f"INSERT: {write}; rows: {users}", len(users.rows) > 1


run_reproduction(reproduce_bug)
