# Review of storage, commits and the build

Format version 3 changed the read rule, the deletion rule, the read protocols and the recovery of runs at
once. Earlier changes of that size passed their tests while they lost data. This review read the code without
relying on its tests, and then ran workloads that those tests lack. It found no loss of data and no wrong answer.

## Findings

| Finding | Outcome |
|---|---|
| `TRUNCATE` and `CREATE TABLE ... LIKE` gave every index the current key encoding. With an expression that only the first encoding supports, such as `s COLLATE utf8mb4_hungarian_ci`, the table then refused statements until the index was dropped. | Fixed: such an index keeps its encoding (`chooseEncoding` in `catalog`). |
| No fault test on real processes was built around wide rows or required a patch file. | `TestWideRowsUnderFaults`. With a collection that lets a patch hide older versions, it fails after 17 s. |
| No test of `mvcc` applied several commands through one iterator. | `TestSharedIteratorSeesEarlierCommandsOfItsRun` |
| After an upgrade, an unsupported function in a stored `CHECK` makes `SHOW CREATE TABLE` fail with error 1235. With such a `CHECK` and such a default in a database, a query for its `information_schema.columns` fails too. The rows stay readable. | Open |

## What was read

| Area | Read | Not read |
|---|---|---|
| Storage | `mvcc`, `segment`, `packedrow`, `files`, `rangestate`, `dataservice`; the views, apply and snapshots of `replica`; the changes in `block` | The older parts of `block`; `raftlog`; elections, recovery and range changes in `multiraft` |
| Commits | `txn`, `timestampcache`, the requests and reads of `multiraft`, the timestamp batcher; the locks, requests, scans and ingest of `kvclient`; `catalog`; the writes and readers of `sqltable`; transactions and forwarding in `sqlexec` | `catalog/wait.go`, the retry loop of `kvclient`, the oracle, `gateway/forwarding`, `sqlengine` |
| Build | The data path of `worker`, takeover, supervision, seek indexes, the merger, early duplicates; the UUID, weight and prefix encodings | Planning and estimates, the owner's seal and rollback steps, `queue`, the radix sort |
| Pebble | `SetOptions`, `SeekPrefixGE` and `NextPrefix` of an iterator, and the seeks of the batch and merging iterators | Everything else; see [raft-pebble-grpc-review](raft-pebble-grpc-review.md) |

A second reader covered `catalog/wait.go`, the retry loop of `kvclient`, `queue` without its status and forecast, and the owner's
driver, planning, layout, combining, seal and rollback, with no finding. The owner's samples and estimates and the radix sort remain unread.

A further pass at cbbd12a read the collection, compaction, patch files and scans of `store/mvcc`, all of `segment` and `packedrow`,
the sweep and the migration. It had no finding.

## Suspicions that were wrong

| Suspicion | Why it does not occur |
|---|---|
| A patch loses its base on one replica. | A patch never marks older versions as hidden. It is deleted only below a whole version or a compacted segment's timestamp. |
| A crash between a compaction and its deletions restores a deleted row. | The tombstone is deleted after all versions that it hides. |
| A split, a merge, a snapshot or a trim overtakes a compaction. | Each step compares the epoch and the rewrite id while it excludes apply. |
| A power loss restores a reference to a deleted file. | The sweep lists references, including those of patch files and open views, and then syncs Pebble. |
| An iterator that is opened late misses the group of a record. | A view is a Pebble snapshot. An apply run reopens its group iterators for each command. |
| A shared iterator skips a write that precedes its position. | After `SetOptions`, the batch iterator ignores `TrySeekUsingNext`, and every level is sought. |
| A reused commit timestamp overwrites the version at that timestamp. | The conflict check includes versions at the start timestamp. |
| A delayed one-phase commit appears below a read that passed its locks. | The status request counts as a read of the primary key, and a later leader has a higher low-water mark. |
| A snapshot advances past an earlier read. | Any scan or read of an unlocked row pins it, and the locked rows are read again. |
| The owner finishes a job while a worker splits a subtask. | Both writes are conditional on the job's revision. |

## Experiments

All ran on one shared 32-core host, with a retention of 1 s or 2 s. None showed a difference. Only the first is kept as a test.

| Experiment | Size |
|---|---|
| `go test -tags gms_pure_go ./test/chaos -run TestWideRowsUnderFaults -full -seed 1 -seed-count 26` | 26 seeds, spread over four builds |
| Random inserts, replacements, upserts, key changes and savepoints against MySQL 8.4, comparing the table after each statement. The keys are UUIDs and their neighbours, in five collations and both directions. | 148 schemas, 500 steps each |
| 16 clients on two gateways increment different fields of six wide rows, with locking reads and transfers. Reads must respect real time and sums. | 14,000 operations, 35 builds |
| Data of 22dcf4d after SIGKILL in a large update, upgraded, and then patched under churn and store kills, against MySQL | 30,000 wide rows, and rows of 16 MB |
| Runs emptied, halved, zeroed or with one zeroed page, while all stores were down | 4 unique builds of 300,000 rows |
| Entries of the first key encoding, computed by 22dcf4d and by this version | 131,072 code points and 20,000 strings per collation |
| Round trips of blocks with repeats, shared prefixes, NULLs and empty values | 150,000 blocks |

## Third reading: the commit and read protocols

Read line by line: `txn`; the requests, locks, retries, routes, streams and block scans of `kvclient`; the oracle and the timestamp batcher; apply,
read and collection in `mvcc`; `timestampcache` and its callers in `multiraft`; the KV half of `dataservice`; schema leases; `gateway/forwarding`
and the proxy sessions; and commit e1cc4f7. It found no loss of data and no wrong answer.

| Finding | Outcome |
|---|---|
| A command that was repeated after the repair of a segment file lost the statistics of the lazy commits that it carried. Their garbage stayed until the range's next write. | Fixed: `TestCommandThatIsRepeatedAfterDamageCountsItsResolutions` |
| Of several rollbacks in one command, the last and not the newest became the range's newest rollback timestamp, so a delayed prewrite could miss its marker. No gateway sends such a command, but a store accepts it. | Fixed: `TestEveryRollbackOfACommandRejectsItsDelayedPrewrite` |

| Suspicion | Why it does not occur |
|---|---|
| A follower's read index leaves in the same `Ready` as a one-phase commit, before the timestamp cache knows that entry's index. | `processRaftOutput` appends the entries before it sends the messages. |
| A delayed duplicate of an insert that reported 1062 succeeds after the row was deleted. | The failed insert counts as a read, so the deletion has a later timestamp and conflicts with the duplicate. |
| A gateway that has lost its reader hold locks a key behind the sweep, and the commit record is collected before that lock is resolved. | The commit timestamp is taken after the lock, and is therefore above the sweep's safe point. |
| gRPC sends a forwarded statement twice. | Retries are disabled. A transparent retry happens only for a stream that the server has not processed. |
| A forwarded statement commits after its session's named lock has expired. | It can, as can any commit that was already submitted. `docs/sql.md` states that. |

## The SQL write path and the importer

Read: the editors, inserts, updates and sequences of `sqltable`; `insert.go` and `update.go` of `query`; transactions and savepoints in `sqlexec`; and the
importer's formats, records and values. 34 directed scripts and 150 random ones of 60 statements then ran on MySQL 8.4 and on rangefill, with a comparison of the
table after each statement. `testdata/assignments.sql` and the importer's tests keep the findings, all of which are fixed.

| Finding | Effect |
|---|---|
| A default that reads a later, omitted column was evaluated before that column's own default. | It read NULL in the first row of a statement, and the previous row's value afterwards. |
| NULL for a NOT NULL column was replaced after all assignments instead of at its own. | `UPDATE IGNORE t SET a = NULL, b = a` stored NULL in `b` instead of 0. |
| The implicit default of JSON was the SQL NULL. | `INSERT IGNORE` stored NULL in a NOT NULL column. |
| An upsert searched the unique keys in their declared order. MySQL searches those without nullable columns and prefixes first. | With two colliding rows it changed the other one. |
| `FLUSH PRIVILEGES` did not commit. | A later `ROLLBACK` discarded writes that MySQL keeps. |
| Go's CSV reader turns CRLF into LF inside quotes. | An import of a file with LF line ends dropped those carriage returns. |
| The importer accepted a default that evaluates to NULL. | It stored NULL in a NOT NULL column. |

Two differences remain. In an `UPDATE` with a join, for which MySQL promises no order of assignments, an assignment always sees the earlier ones to its
table. MySQL sometimes counts an upsert that changes nothing as one affected row; every such case had a NULL in the row.

## The vector kernels and the new encodings

This pass covered the changes from cbbd12a to f369088, and had no finding.

Read: `platform/simd` with all its assembly; the gap, compressed, UUID and prefixed columns of `block`; the writers, cursor and prefetching of `segment`; the key parts,
weights, first encoding and columnar encoder of `rowcodec`; the sort and the merger; the pooled scan buffers and their consumers in the build; and in `mvcc` the groups,
postponed compactions, deferred locks, pooled cursors and the append filter. Not read: the source of Zstandard, the collation tables, `mvcc/sample.go` and the unchanged `packedrow`.

| Suspicion | Why it does not occur |
|---|---|
| The unary part of a frame of gaps overflows its 64 bytes. | The low width keeps the mean high part below 2, so a frame takes fewer than 384 bits. |
| A projection separates a UUID column from the keys that determine it. | Every projection copies the keys, and a column from another region is decoded in the layout that has them. |
| A prefetch discards the error of a missing file, and the row then seems absent. | A failed open leaves no handle, so the read opens the file again and fails. |
| A prefixed column overwrites its own decompressed input. | They are in different buffers of the codec. |

The digest pads a key with the byte `Z`, so it cannot tell a short key from the same key with that byte appended. It only detects defects, and decides no result.

| Experiment, none kept as a test | Result |
|---|---|
| 25,000 random sets of up to 1,024 keys, with extreme integers, long shared prefixes and empty keys, were sorted, hashed, and encoded plain and compressed with UUID fields. | All decoded to their input. The blocks and digests were identical with AVX-512, with AVX2 only, and with neither. |
| 30,000 narrow and 30,000 wide rows with UUID primary keys, some in uppercase or malformed, were imported and given two indexes. | The tables and a covering index returned the input files, and all indexes verified. |

## Parallel commit and client confirmation

This pass found one wrong answer: recovery could commit a row below a reader of a dropped index. [The audit](promise-audit.md#failures) has its scope, the fix and the remaining case.
