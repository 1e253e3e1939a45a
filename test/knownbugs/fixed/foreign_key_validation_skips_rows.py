#!/usr/bin/env python3
"""ADD FOREIGN KEY succeeds although a row has no parent, without a fault or a concurrent write.

Some rows of the child are in a segment, and the others in the delta. A scan chunk has the delta's rows first, and a checkpoint
among them skips the segment's rows before its key. Each attempt deletes one parent. The control imports all rows into segments.
"""

import os

from claims_support import create_parent_table, format_job, list_jobs
from harness import insert_rows
from reproduction import run_reproduction

ROW_COUNT, IMPORTED_ROW_INTERVAL = 60_000, 100
ORPHAN_CODES = range(100, ROW_COUNT, 4200)
STATEMENT = "ALTER TABLE child ADD CONSTRAINT has_parent FOREIGN KEY (code) REFERENCES parent (code)"
ORPHAN_QUERY = "SELECT child.id FROM child LEFT JOIN parent ON parent.code = child.code WHERE parent.id IS NULL"


def reproduce_bug(cluster, is_control):
    os.environ["GOMAXPROCS"] = "2"  # The validation then outlasts a checkpoint interval on any host.
    root = cluster.start_with_database()
    path = create_parent_table(cluster, root, ROW_COUNT)
    root.run_sql("CREATE TABLE child (id BIGINT PRIMARY KEY, code BIGINT NOT NULL, KEY (code))")
    inserted_ids = [] if is_control else [row_id for row_id in range(ROW_COUNT) if row_id % IMPORTED_ROW_INTERVAL]
    if not is_control:
        path.write_text("id,code\n" + "".join(f"{row_id},{row_id}\n" for row_id in range(0, ROW_COUNT, IMPORTED_ROW_INTERVAL)))
    cluster.run_command("import", "--table", "d.child", str(path))
    insert_rows(root, "child", len(inserted_ids), lambda number: f"{inserted_ids[number - 1]}, {inserted_ids[number - 1]}")
    for code in ORPHAN_CODES:
        root.run_sql(f"DELETE FROM parent WHERE id = {code}")
        result = root.try_statement(STATEMENT)
        if result.error_code != 1452:
            break
        root.run_sql(f"INSERT INTO parent VALUES ({code}, {code}, 0)")
    job = max(list_jobs(cluster), key=lambda job: job["id"])
    yield ("error 1452 for each orphan", f"code={code}: {result}; orphans: {root.run_sql(ORPHAN_QUERY)}; {format_job(job)}; ROW_COUNT={ROW_COUNT}",
           result.error_code != 1452)


run_reproduction(reproduce_bug)
