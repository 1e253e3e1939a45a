"""`range split` scatters ranges to a store that has just died, and fails although every range has a quorum. --control kills no store."""
from harness import insert_rows
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database("--stores", "5")
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, v TEXT)")
    insert_rows(root, "t", 3000, lambda row_id: f"{row_id},'{'x' * 100}'")
    cluster.run_command("range", "split", "--table", "d.t", "--count", "8")
    if not is_control:
        cluster.kill_nodes("store-2")
    result = cluster.try_command("range", "split", "--table", "d.t", "--count", "30")
    yield "exit status 0", f"{result.returncode}: {result.stderr.strip()}", result.returncode != 0


run_reproduction(reproduce_bug)
