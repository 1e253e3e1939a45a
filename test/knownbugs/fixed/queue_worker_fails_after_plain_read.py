"""A SKIP LOCKED worker gets 1213 ("may have changed the primary key") although no primary key changes: an earlier plain
read has shown a job that another worker has deleted since, and the claimed job is newer than the snapshot.

--control omits the deletion.
"""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    worker = cluster.start_with_database()
    other = cluster.open_connection()
    worker.run_sql("CREATE TABLE jobs (id BIGINT PRIMARY KEY AUTO_INCREMENT, state INT, KEY (state))", "INSERT INTO jobs (state) VALUES (0)")
    worker.run_sql("BEGIN", "SELECT id FROM jobs WHERE state = 0 LIMIT 1")
    other.run_sql("SELECT 0" if is_control else "DELETE FROM jobs WHERE id = 1", "INSERT INTO jobs (state) VALUES (0)")
    job_id = worker.run_sql("SELECT * FROM jobs WHERE state = 0 ORDER BY id DESC LIMIT 1 FOR UPDATE SKIP LOCKED").rows[0][0]
    worker.run_sql(f"DELETE FROM jobs WHERE id = {job_id}")
    result = worker.try_statement("COMMIT")
    yield "COMMIT succeeds", result, result.error_code is not None


run_reproduction(reproduce_bug)
