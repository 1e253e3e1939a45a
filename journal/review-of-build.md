# Review of the build

A reading of the code against G1 to G5.

## Findings

| Fault | Evidence before the fix | Rule now | Test |
|---|---|---|---|
| A checkpoint commits, its response is lost, and the read that would establish the outcome fails with an error that is not retried. The worker repeats the work, reloads the record, and commits the second run too. The runs overlap, and the owner rolls the build back. | Both checkpoints committed, and the second moved `next_key` backwards. | A checkpoint commits only from the `next_key` at which its work began. | `TestRepeatedWorkDoesNotCommitAfterItsAmbiguousCheckpoint` |
| A digest is compared at the end of a window. If it failed after earlier checkpoints of that window, the subtask went to another execution, which skips the committed sections by their seek indexes. A wrong entry that had been detected could so become public. It takes a defect or a memory error to produce one. | The mismatch was reported as a defect that may be retried. | A failed digest or order check after a checkpoint of the same window rolls the job back. | `TestDigestMismatchRollsBackOnlyAfterACheckpointOfItsWindow` |

## Suspicions that did not hold

| Suspicion | Why not |
|---|---|
| `TRUNCATE` or an import replaces the rows after the scan, and the owner then publishes the index. | `CheckReplaceable` refuses a table with an index that is not public, and the plan is published only on the keyspace that it sampled. |
| A delayed one-phase commit below T0 lands after a scan on a follower. | The follower's read index request enters the leader's timestamp cache. |
| The holder of a split subtask overwrites the tail's entries. | A claim that knows the old span is older than every claim on the tail, so the fence rejects it. |
| A worker's split and the owner's paged write give two subtasks one id. | Both are conditional on the job's revision, and both rewrite the job. |
| An unsynced run is zeros or short after a power loss. | The checksums of the manifest are seeded, a block of length 0 does not parse, and a short read is `FILE_CORRUPT`. The run is recomputed. |
| A duplicate straddles two checkpoints of a validation. | The first one also reads the next entry with the last value. |

## Scope

Read line by line: `internal/backfill` except the status and the forecast in `queue`; `encoding/block`; the writer and the trailer of
`encoding/segment`; `store/files`; ingest and seal in `rangestate`; the block scanner and the sampler of `mvcc`; scan, ingest, transfer,
validation and the state machine in `dataservice`; scan, sample, ingest, files, ranges, retries and the gRPC transport in `kvclient`;
the catalog's replacement of keyspaces; `ALTER TABLE` in the gateway; and reads, commits and watches in `metakv/etcd.go`.

Not read: the source of etcd and gRPC, the encoding of key parts, the delta cursor, and the replication of an ingest.
