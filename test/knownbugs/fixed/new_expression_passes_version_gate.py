"""Before finalize-upgrade, an index expression is accepted that the previous release cannot bind. --control uses one that it can."""
# requires: 3983302
import os

from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    new_binary, previous_binary = cluster.binary, os.environ["RANGEFILL_PREVIOUS_BINARY"]
    cluster.binary = previous_binary
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY, document JSON)")
    cluster.binary = new_binary
    cluster.run_command("cluster", "upgrade", "--binary", new_binary)
    expression = "JSON_LENGTH(document)" if is_control else "document->'$.grade' BETWEEN 'a' AND 'c'"
    creation = cluster.try_sql(f"CREATE INDEX by_grade ON d.t (({expression}))")
    cluster.run_command("cluster", "upgrade", "--binary", previous_binary)
    result = cluster.try_sql("INSERT INTO d.t VALUES (1, '{}')")
    yield f"the previous release writes the table (CREATE INDEX returned {creation})", str(result), result.error_code is not None


run_reproduction(reproduce_bug)
