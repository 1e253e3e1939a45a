"""An S3 response stalls for good around the end of each frame of each codec. Every import must still store exactly its rows.

--control stalls nothing.
"""
# requires: slow

import gzip
import http.server
import itertools
import os
import threading

from claims_support import set_node_settings
from harness import start_thread
from reproduction import run_reproduction

FRAMES = [b"id,note\n1,a\n", b'2,"b\nc"\n3,lo', b"ng\n"]
EXPECTED_ROWS = [["1", "a"], ["2", "b\nc"], ["3", "long"]]
FRAMES_BY_CODEC = {
    "plain": FRAMES,
    "gzip": [gzip.compress(frame) for frame in FRAMES],
    "zstd": [b"\x28\xb5\x2f\xfd\x00\x58" + (len(frame) << 3 | 1).to_bytes(3, "little") + frame for frame in FRAMES],
    "utf16": [b"\xff\xfe" * (index == 0) + frame.decode().encode("utf-16le") for index, frame in enumerate(FRAMES)],
}


def start_server(stall_offsets_by_name):
    """Serves the object NAME, which starts with its codec. The first response that reaches its offset stalls there."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def log_message(self, *_arguments):
            pass

        def do_HEAD(self):
            name = self.path.split("/")[-1]
            data = b"".join(FRAMES_BY_CODEC[name.split("_")[0]])
            start, last = map(int, self.headers.get("Range", f"bytes=0-{len(data) - 1}")[len("bytes="):].split("-"))
            self.send_response(206 if "Range" in self.headers else 200)
            for header in (("Content-Length", last + 1 - start), ("ETag", '"1"'), ("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")):
                self.send_header(*header)
            self.end_headers()
            return name, data, start, last + 1

        def do_GET(self):
            name, data, start, end = self.do_HEAD()
            stall_offset = stall_offsets_by_name.pop(name) if start <= stall_offsets_by_name.get(name, -1) < end else end
            self.wfile.write(data[start:stall_offset])
            if stall_offset < end:
                threading.Event().wait()

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    start_thread(server.serve_forever)
    os.environ.pop("AWS_ENDPOINT_URL_S3", None)
    os.environ.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{server.server_port}", AWS_REGION="us-east-1", AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")


def reproduce_bug(cluster, is_control):
    offsets_by_name = {f"{codec}_{offset}": offset for codec, frames in FRAMES_BY_CODEC.items()
                       for end in itertools.accumulate(map(len, frames), initial=0) for offset in (end - 1, end, end + 1) if 0 <= offset < len(b"".join(frames))}
    pending_offsets = {} if is_control else dict(offsets_by_name)
    start_server(pending_offsets)
    set_node_settings(slots=len(offsets_by_name))
    root = cluster.start_with_database()
    root.run_sql(*(f"CREATE TABLE {name} (id INT PRIMARY KEY, note TEXT)" for name in offsets_by_name))
    imports = {name: start_thread(lambda name=name: cluster.try_command("import", "--table", f"d.{name}", f"s3://exports/{name}", timeout_seconds=300))
               for name in offsets_by_name}
    processes = {name: outcome.result() for name, outcome in imports.items()}
    root = cluster.open_connection()
    failures = {name: process.stderr[-100:] for name, process in processes.items()
                if process.returncode != 0 or root.run_sql(f"SELECT * FROM {name} ORDER BY id").rows != EXPECTED_ROWS}
    yield f"all {len(processes)} imports store their rows after a stall", f"failures: {failures}; not stalled: {pending_offsets}", bool(failures or pending_offsets)


run_reproduction(reproduce_bug)
