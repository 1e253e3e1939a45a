# A transaction moved its start past another commit

**Found by** the independent model tester of transactions and the tester of fault histories:
`read_committed_for_update_loses_update`, `read_committed_loses_update_under_for_update`,
`read_committed_leaves_stale_index_entry` (two scripts) and `for_update_misses_other_locker`.

**Symptom.** Without any fault, a commit overwrote an acknowledged update, and a public index kept two entries for one row.
Two transactions could also hold one row `FOR UPDATE` and both commit.

**Cause.** After waiting for a row lock, `advanceSnapshot` moves the start timestamp forward, and the commit checks only for
conflicts after that. It justified the move by comparing cached values with those of the new snapshot, which was wrong twice:

- Under `READ COMMITTED`, a read of several rows overwrote the cache with newer values, so a row was compared with itself.
- A committed `FOR UPDATE` changes no value.

The cache also answered a `READ COMMITTED` statement with the value of an earlier statement.

**Fix.** The move needs a confirmed read at the new timestamp (`GetRequest.is_versions_only`) that finds no version, lock record or
pending lock since the start, on any row that the transaction has read, written or locked. That read enters the leader's timestamp
cache, so no one-phase commit can arrive below it. A write of a row without a row lock, or of a unique guard, pins the snapshot.
Each `READ COMMITTED` statement empties the cache.

| Rejected | Reason |
|---|---|
| Never overwrite the cache | It misses lock records. |
| Compare the versions that `ReadLatest` reports | An unconfirmed leader cannot prove that no version exists. |
| Never advance after the first write | Every transaction that updates two contended rows would fail with 1213. |

**Cost.** No further request. A transaction whose row was changed and changed back now fails with 1213.

**Tests.** `TestGateway/snapshot_advance` has the three triggers. `TestInterleavedTransactions` compares random interleavings at all
three levels with a model; 25 of its 32 seeds fail without this fix, 2 of them by a missed conflict and the others by a stale read.
