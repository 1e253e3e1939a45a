"""The second accept-old-meta of one copy issues the job ids of the first again. --control restores the copy once."""
import json

from operator_support import accept_copies, copy_directories
from reproduction import META_NAMES, run_reproduction


def build_index(cluster, index_name):
    """Returns the id of the build's job."""
    cluster.open_connection().run_sql(f"CREATE INDEX {index_name} ON orders (amount)")
    return max(job["id"] for job in json.loads(cluster.run_command("job", "list", "--json")))


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE orders (id INT PRIMARY KEY, amount INT)")
    copy_directories(cluster, META_NAMES)
    job_ids = [build_index(cluster, "by_amount_0")]
    for round_number in range(1, 2 if is_control else 3):
        accept_copies(cluster, META_NAMES, "accept-old-meta")
        job_ids.append(build_index(cluster, f"by_amount_{round_number}"))
    yield "distinct job ids", job_ids, len(set(job_ids)) < len(job_ids)


run_reproduction(reproduce_bug)
