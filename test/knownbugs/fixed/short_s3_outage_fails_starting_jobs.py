"""An import, a backup and a restore that start during an S3 outage of 12 s roll back instead of waiting.

With --control the server is not stopped.
"""
# requires: RANGEFILL_RCLONE
import time

from harness import start_thread
from libraries_support import ObjectServer
from reproduction import run_reproduction

OUTAGE_SECONDS = 12


def reproduce_bug(cluster, is_control):
    bucket = cluster.temporary_directory / "objects" / "bucket"
    bucket.mkdir(parents=True)
    (bucket / "orders.csv").write_text("id,note\n1,a\n2,b\n")
    server = ObjectServer(bucket.parent)
    server.start_server()
    try:
        root = cluster.start_with_database()
        root.run_sql("CREATE TABLE orders (id INT PRIMARY KEY, note TEXT)", "CREATE TABLE items (id INT PRIMARY KEY)", "INSERT INTO items VALUES (1)")
        cluster.run_command("backup", "create", "--to", "s3://bucket/first")
        if not is_control:
            server.stop_server()
        commands = [("import", "--table", "d.orders", "s3://bucket/orders.csv"), ("backup", "create", "--to", "s3://bucket/second"),
                    ("backup", "restore", "--from", "s3://bucket/first", "--table", "d.items", "--as", "d.old_items")]
        futures = [start_thread(cluster.try_command, *command) for command in commands]
        if not is_control:
            time.sleep(OUTAGE_SECONDS)
            server.start_server()
        for command, future in zip(commands, futures, strict=False):
            process = future.result()
            yield f"exit status 0 for `{' '.join(command)}`", f"exit status {process.returncode}: {process.stderr.strip()[-250:]}", process.returncode != 0
    finally:
        server.stop_server()


run_reproduction(reproduce_bug)
