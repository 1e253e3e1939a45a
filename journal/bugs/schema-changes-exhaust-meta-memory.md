# Changes of large definitions exhausted the memory of meta nodes

Found by the independent model tester of clients: `schema_changes_exhaust_meta_memory`.

**Symptom.** Each `CREATE TABLE` and `DROP TABLE` of a definition of 1 MB added 3 MiB to every meta node, up to 1,473 MiB when the run ended.

**Cause.** etcd keeps its last 5,000 log entries in memory, whatever their size.

**Fix.** A member proposes one empty entry per 32 KiB of a transaction, so those entries hold about 160 MiB at most. A lower count lost: at 300 stores, a follower that lags for
seconds would need a snapshot. etcd reads the count without a lock, so it cannot change at run time.

**Cost.** One more Raft round for a transaction of 32 KiB or more.

**Test.** `TestRetainedLogIsBoundedInBytes`.
