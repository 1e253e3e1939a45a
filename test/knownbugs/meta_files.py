"""Helpers that read a meta node's bbolt file, health and logs."""
import re
import struct

from harness import start_thread

PAGE_BYTES, BRANCH_FLAG = 4096, 1


def get_database_path(cluster, name):
    return next(cluster.get_data_directory(name).rglob("etcd/member/snap/db"))


def list_leaves(contents, page_id):
    """Yields (offset, [(key, value)]) for each leaf page under page_id."""
    offset = page_id * PAGE_BYTES
    flags, count = struct.unpack_from("<HH", contents, offset + 8)
    records = []
    for element in range(offset + 16, offset + 16 + 16 * count, 16):
        if flags == BRANCH_FLAG:
            yield from list_leaves(contents, struct.unpack_from("<Q", contents, element + 8)[0])
        else:
            _, position, key_bytes, value_bytes = struct.unpack_from("<IIII", contents, element)
            start = element + position
            records.append((contents[start:start + key_bytes], contents[start + key_bytes:start + key_bytes + value_bytes]))
    if flags != BRANCH_FLAG:
        yield offset, records


def list_record_leaves(path):
    contents = path.read_bytes()
    meta_offset = max((16, PAGE_BYTES + 16), key=lambda offset: struct.unpack_from("<Q", contents, offset + 48))
    buckets = dict(record for _, records in list_leaves(contents, struct.unpack_from("<Q", contents, meta_offset + 16)[0]) for record in records)
    return list(list_leaves(contents, struct.unpack_from("<Q", buckets[b"key"])[0]))


def flip_bits(path, offset, mask):
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ mask]))


def cycle_named_locks(cluster, client_count, cycle_count):
    def cycle_named_lock(index):
        connection = cluster.open_connection()
        for _ in range(cycle_count):
            connection.run_sql(f"SELECT GET_LOCK('cycled_{index}', 5)", f"SELECT RELEASE_LOCK('cycled_{index}')")
    for client in [start_thread(cycle_named_lock, index) for index in range(client_count)]:
        client.result()


def get_leader_name(cluster):
    return re.search(r"^(meta-\d+) .*leader", cluster.run_command("cluster", "status"), re.M)[1]


def find_log_lines(cluster, pattern, prefix="meta"):
    return [f"{path.name}: {line[:260]}" for path in sorted(cluster.directory.glob(f"log*/{prefix}*")) for line in path.read_text(errors="replace").splitlines() if re.search(pattern, line)]


def find_consistent_index(path):
    """Returns the file offset of that big-endian value in etcd's meta bucket."""
    contents = path.read_bytes()
    meta_offset = max((16, PAGE_BYTES + 16), key=lambda offset: struct.unpack_from("<Q", contents, offset + 48))
    for page_offset, records in list_leaves(contents, struct.unpack_from("<Q", contents, meta_offset + 16)[0]):
        if bucket := dict(records).get(b"meta"):
            bucket_offset = struct.unpack_from("<Q", bucket)[0] * PAGE_BYTES or contents.index(bucket, page_offset)
            return contents.index(b"consistent_index", bucket_offset) + len("consistent_index")
    raise RuntimeError(f"path={path} has no meta bucket")
