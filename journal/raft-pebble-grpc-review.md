# Raft, Pebble, gRPC and etcd: assumptions checked against their source

This continues [dependency-and-safety-review.md](dependency-and-safety-review.md). It is a reading of
the functions named below, not a proof. Only the defects were reproduced by tests.

## Defect: a learner could receive a stale read index

With a single voter, `stepLeader` (`raft.go`) answers `MsgReadIndex` from `raftLog.committed` before it
checks `committedEntryInCurrentTerm`. We sync neither the commit index nor the applied index, so after a
power loss both can precede an acknowledged write. The leader's own reads were raised to
`termStartIndex`, but the `MsgReadIndexResp` that it sent to a learner was not. A block scan on that
learner could miss the write. It needs a range with one voter that is being moved, a power loss, and a
read between the election and the sync of the term's first entry.

Both paths now use `clampReadIndex`. A higher read index only delays a read, and `termStartIndex` is above
every entry of an earlier term. `TestLearnerReadIndexCoversEarlierTermsOfSingleVoter` constructs the log
that a power loss leaves. Before the fix it received index 10 for an entry at index 11.

## go.etcd.io/raft/v3 v3.7.0

| Assumption | Source | Result |
|---|---|---|
| Votes and append acknowledgements, the leader's own included, appear only in the `Responses` of `MsgStorageAppend`. Other messages may precede the sync. | `rawnode.go`: `readyWithoutAccept`, `newStorageAppendMsg` | Confirmed. `deliverAfterSync` keeps their order. |
| Only locally synced entries are applied, so an unsynced apply never outruns the log. | `rawnode.go`: `applyUnstableEntries` | Confirmed. |
| A late `MsgStorageAppendResp` cannot stabilize replaced entries. | `raft.go`: `Step`; `log_unstable.go`: `stableTo` | Confirmed: both compare terms. |
| We may build `MsgStorageApplyResp` ourselves, for parts of a batch. | `raft.go`: `Step` | Confirmed: it uses the last index and additive sizes. |
| Injected `MsgBeat`, `MsgCheckQuorum` and `MsgUnreachable` are accepted from `LocalAppendThread`. Two `MsgCheckQuorum` depose a leader with other voters, and `MsgUnreachable` can raise the term. | `rawnode.go`: `Step`; `raft.go`: `Step`, `stepLeader` | Confirmed. |
| A transfer to oneself aborts a transfer. | `raft.go`: `stepLeader` | Confirmed. |
| A later heartbeat confirms a read whose heartbeat was withheld, and a duplicated response confirms no later read. | `read_only.go` | Confirmed: the context is a counter that only grows within a term, not our token. |
| A read index covers all earlier terms. | `raft.go`: `stepLeader` | **Refuted** for a single voter; see above. |
| Read requests end with the leader's term. | `raft.go`: `reset` | Refuted, harmless: `pendingReadIndexMessages` survive, but get a new index and a new quorum round. |
| Raft replaces a second pending configuration change with an empty entry, without an error. | `raft.go`: `stepLeader` | Confirmed. `pendingMembershipIndex` prevents the case. |
| An empty change leaves the joint configuration. A replica with a committed, unapplied change does not campaign. | `raft.go`: `applyConfChange`, `hup` | Confirmed. |
| `ErrSnapshotTemporarilyUnavailable` keeps a follower out of `StateSnapshot`, and an injected `MsgAppResp` resumes replication. | `raft.go`: `maybeSendSnapshot`, `stepLeader` | Confirmed. |
| `Storage.Entries` may return fewer entries than fit the limit. | `log.go`: `slice` | Confirmed. |
| Raft does not modify entries that it has handed out. | `raft.go`: `appendEntry`; `log_unstable.go`: `truncateAndAppend` | Confirmed. We copy the pointers into our own slices. |

One deviation remains. A small snapshot is committed without a sync, and the replica can acknowledge its
index to an append before `ReceiveSnapshot` syncs. That index is already committed, so no quorum depends
on it. A power loss in between is the case that `rejectLeaderAfterLogLoss` handles.

## Pebble v2.1.7

| Assumption | Source | Result |
|---|---|---|
| `LogData(nil, Sync)` is not skipped as empty, and syncs all earlier batches. | `batch.go`: `LogData`, `Empty`; `commit.go`: `Commit`; `record/log_writer.go`: `flushPending` | Confirmed. |
| That holds across a WAL rotation. | `db.go`: `rotateWAL`; `record/log_writer.go`: `closeInternal` | Confirmed: the old WAL is synced before the new one is created. |
| Ingested tables are synced, and a flushable ingest is durable on return. | `objstorageprovider/vfs_writable.go`; `ingest.go`: `handleIngestAsFlushable`; `commit.go`: `directWrite` | Confirmed. |
| The tables of one ingest must not overlap. | `ingest.go`: `ingestSortAndVerify` | Confirmed. Replication records use prefixes 2 to 4, and data 0x10 and 0x11. |
| `Iterator.Value` hides the error of a lazily loaded value. | `iterator.go` | Confirmed. `mvcc` uses `ValueAndErr`; only `raftlog`, whose keys have no suffix, uses `Value`. |
| Values from `Get` and from iterators are borrowed. | Our callers of `Get`, and of `record.value` in `mvcc` | They copy or decode them first. |
| A batch panics at `maxBatchSize`. | `batch.go`: `grow` | Confirmed. A snapshot above 2 MiB becomes tables, and Raft hands out 16 MiB to apply. The event loop's batch has no explicit limit. |

`SingleDelete` is not used.

## The Raft WAL

**Defect: row data could be replayed as a log entry.** A recycled file keeps its old bytes, and its next
sequence number was predictable. A row that held a frame with that number, at the block boundary after the
last real frame, was appended to a log at the next restart. The numbers now rise by random 32-bit steps
(`TestReplayIgnoresAFrameInsideStaleEntryData`).

| Assumption | Source | Result |
|---|---|---|
| `ReuseForWrite` renames and keeps the contents, and `SyncData` is `fdatasync`. | Pebble's `vfs/vfs.go`, `vfs/default_linux.go` | Confirmed. The directory is synced before the first write. |
| Nothing relies on an append to sync earlier Pebble writes. | Our splits, merges, snapshots and `ListReferencedFiles` | Confirmed. Each syncs Pebble itself, or its first append goes there. |
| A replica's responses keep their order across the two syncers. | `syncWaiters` | Confirmed. |
| Replay cannot restore an overwritten or truncated entry, or one of a removed replica. | `Log.Replay` | Confirmed: it needs the same replica id, the same term and the next index. |
| A full disk delays a write, and a failed sync stops the store. | `diskSpaceGuard`, `runSyncer` | Confirmed. |

Damage in the middle of a file looks like a torn write. The later frames are dropped, with a warning only if
their entries had been applied. The replica then recovers like one on an old disk, which protects an
acknowledged write only while another voter has it.

## gRPC v1.84.0

| Assumption | Source | Result |
|---|---|---|
| The codec may free the buffer after decoding. | `mem/buffer_slice.go`: `MaterializeToBuffer`; `mem/buffers.go` | Confirmed: it holds its own reference, and `UnmarshalVT` copies. Nothing calls `UnmarshalVTUnsafe`. |
| A message's buffers may be reused after `SendMsg`. | `stream.go` | **Not promised**: tracing and stats handlers may read it later. We install neither. Adding one requires a change to scans, snapshots and `ReadFiles`. |
| A call is not sent twice. | `stream.go`: `shouldRetry` | `WithDisableRetry` leaves transparent retries on, but they cover only streams that the server did not process. |

Raft batches, KV requests and timestamps have since moved from gRPC to frames;
the message limit is 256 MiB. Clients send no keepalive pings, so no enforcement policy applies to them.

## etcd v3.7.4

| Assumption | Source | Result |
|---|---|---|
| A watch response holds whole revisions, so a watch can resume after its last event. | `mvcc/watcher_group.go`: `eventBatch.add`; `v3rpc/watch.go` | Confirmed. Fragments are sent only on request, and we request none. |
| A member without a leader ends its streams. | `v3rpc/interceptor.go`: `monitorLeader` | Confirmed with `WithRequireLeader`, after `maxNoLeaderCnt` election timeouts. |
| A renewal with `TTL` 0 means that the lease is gone. | `v3rpc/lease.go`; `v3_server.go`: `LeaseRenew`; `lease/lessor.go`: `Renew` | Confirmed: the leader first waits for its applied index, or for the revocation. |
| An election does not expire leases. | `lease/lessor.go`: `Promote` | Confirmed: it renews all of them, which also prolongs a dead owner's lease. |
| Every renewal error during an election is transient. | `v3rpc/util.go`; `server.go`: `ensureLeadership` | Refuted, harmless: `ErrNotPrimary` arrives as `codes.Unknown`. `Session` retries it, and a stalled leader exceeds `readTimeout`, which changes the member. |

## Not checked

- Raft: the `confchange`, `quorum` and `tracker` packages.
- Pebble: WAL replay and recycling, the manifest write of an ordinary ingest, how snapshots interact with
  compaction and ingestion, and our comparer against the columnar block format.
- gRPC: the HTTP/2 transport, including its use of our non-zeroing buffer pool, flow control and server
  keepalive. The largest single KV request was not derived.
- etcd: the server's compaction of a lagging watcher, and the peer handler for forwarded renewals. On our
  side, `Mirror` lists again after any watch error.

## Further mismatches with etcd and gRPC

A model found these by comparing 3983302 with the libraries' source.

| Mismatch | Effect | Fix |
|---|---|---|
| etcd's peer transport uses `HTTPS_PROXY`. | Behind a refusing proxy, meta never became ready and reported nothing. | A meta node sets `NO_PROXY=*` for itself. |
| etcd's quota handlers keep the backend that a snapshot replaces. | A member that had stopped with a full database rejected 50 of 50 commits until its next restart. | Each request gets a handler with the current backend. |
| The catalog ended each commit after 5 s, whatever its size. | At 1 MB/s, a definition of 6 MiB never committed. | Its timeout grows with the size. etcd's own limit of 7 s for replication has no setting, so the largest transaction needs 1.2 MB/s between meta nodes. |
| gRPC's `Send` returns only `io.EOF` once the receiver has failed. | A snapshot that met a full disk was logged as "EOF". | The sender reads the status. |
