"""Two REPEATABLE READ transactions find no row, insert the same values and both commit, because their reads share no predicate guard.

With --control, both run the same FOR UPDATE.
"""
from collections.abc import Iterator

from reproduction import FaultCluster, run_reproduction

LOCKING_READ = "SELECT id FROM t WHERE owner = 1 FOR UPDATE"
RANGE_UPDATE = "UPDATE t SET n = n + 1 WHERE owner = 1 AND n > 0"
READS_BY_CASE = {
    "equalities on different columns": (LOCKING_READ, "SELECT id FROM t WHERE owner = 1 AND n = 1 FOR UPDATE"),
    "an UPDATE of a range": (RANGE_UPDATE, RANGE_UPDATE),
}


def reproduce_bug(cluster: FaultCluster, is_control: bool) -> Iterator[tuple[str, str, bool]]:
    connections = [cluster.start_with_database(), cluster.open_connection()]
    for case, reads in READS_BY_CASE.items():
        connections[0].run_sql("DROP TABLE IF EXISTS t", "CREATE TABLE t (id INT PRIMARY KEY, owner INT, n INT, KEY (owner, n))")
        for index, connection in enumerate(connections):
            connection.run_sql("BEGIN", LOCKING_READ if is_control else reads[index], f"INSERT INTO t VALUES ({index}, 1, 1)")
        commits = [str(connection.try_statement("COMMIT")) for connection in connections]
        yield f"{case}: one transaction commits", str(commits), commits.count("OK") != 1


run_reproduction(reproduce_bug)
