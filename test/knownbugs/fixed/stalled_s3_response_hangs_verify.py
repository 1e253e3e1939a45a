"""One S3 response that stalls in mid-body hangs `backup verify`, although every later request would succeed.

rclone serves the backup behind a proxy on loopback. --control stalls no response.
"""
# requires: slow RANGEFILL_RCLONE
import contextlib
import os
import socket
import subprocess

from harness import insert_rows, require_condition, start_thread
from reproduction import run_reproduction

STALL_OFFSET_BYTES, VERIFY_TIMEOUT_SECONDS = 100_000, 150


def forward_bytes(source, target, is_stalled):
    byte_count = 0
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            if is_stalled(byte_count := byte_count + len(data)):
                return
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def start_proxy(server_port, is_stalled):
    listener, sockets = socket.create_server(("127.0.0.1", 0)), []

    def accept_connections():
        while True:
            sockets.append((listener.accept()[0], socket.create_connection(("127.0.0.1", server_port))))
            start_thread(forward_bytes, *sockets[-1], lambda _: False)
            start_thread(forward_bytes, *sockets[-1][::-1], is_stalled)
    start_thread(accept_connections)
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def reproduce_bug(cluster, is_control):
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        server_port, stall_offsets = reservation.getsockname()[1], []

    def is_stalled(byte_count):
        if is_control or stall_offsets or byte_count < STALL_OFFSET_BYTES:
            return False
        stall_offsets.append(byte_count)
        return True
    endpoint = start_proxy(server_port, is_stalled)
    os.environ.update(AWS_ENDPOINT_URL=endpoint, AWS_ENDPOINT_URL_S3=endpoint, AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_REGION="us-east-1")
    root, object_directory = cluster.start_with_database(), cluster.temporary_directory / "objects"
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(200))")
    insert_rows(root, "t", 50_000, lambda row_id: f"{row_id}, '{os.urandom(80).hex()}'")
    cluster.run_command("backup", "create", "--to", f"file://{object_directory}/backups/shop")
    server = subprocess.Popen([os.environ["RANGEFILL_RCLONE"], "serve", "s3", "--addr", f"127.0.0.1:{server_port}", "--auth-key", "dummy,dummy", object_directory], stderr=subprocess.DEVNULL)
    try:
        require_condition(lambda: is_listening(server_port), "a listening rclone", 20)
        process = subprocess.run([cluster.binary, "backup", "verify", "--from", "s3://backups/shop"], capture_output=True, text=True, timeout=VERIFY_TIMEOUT_SECONDS)
        actual, is_bug = f"exit status {process.returncode}: {(process.stdout + process.stderr).strip()[-150:]}", False
        if process.returncode != 0 if is_control else not stall_offsets:
            raise RuntimeError(f"stall_offsets={stall_offsets}, {actual}")
    except subprocess.TimeoutExpired:
        actual, is_bug = "still running", True
    finally:
        server.terminate()
    yield f"a result or an error within {VERIFY_TIMEOUT_SECONDS} s", actual, is_bug


run_reproduction(reproduce_bug)
