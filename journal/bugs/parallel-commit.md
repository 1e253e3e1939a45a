# The outcome of a commit depended on its index

**Found by** the independent testers of fault histories and of admitted limits: `snapshot_reads_two_values`,
`index_range_recovery_rolls_back_rows` and `unavailable_index_blocks_row_reads`.

**Symptom.** After a range of an index had lost its quorum, rows of the healthy table were unreadable. `range recover` of that range
rolled acknowledged rows back, and `DROP INDEX` changed a row within an open snapshot.

**Cause.** A [parallel commit](../parallel-commit.md) was acknowledged when all its locks were staged, before any key recorded it.
Only the locks in the index could then tell whether the row was committed. Once they are lost, either guess is wrong for some history.

**Fix.** Gateways no longer stage. They lock the entries, and then commit the row in one log entry. Recovery of staged locks stays,
because data of format 3 can hold them. Tests create such locks by removing the safeguard `commit_record`.

A related stall had another cause. `SERIALIZABLE` transactions, and those whose first key is an entry, locked the row together with its
entries, and kept extending that lock while the index was unavailable. They now lock the primary key last, as large transactions did.

Marking the index as unverified after a timeout was rejected: it must still guess the outcome. Not staging towards unavailable
ranges only narrows the window.

**Cost.** A write that changes an index takes two Raft rounds instead of one. The entry on the parallel commit measured a write p50 of
5.2 ms against 3.8 ms; that was not measured again. A `SERIALIZABLE` commit of several keys takes one more round.

**Later.** [Forced commits](../indexed-writes.md) removed the dependence on the index, and gateways stage again by default.

**Tests.** `TestOutcomeDoesNotDependOnIndex`. `TestParallelCommit`, test/chaos/parallel_commit_test.go and four scenarios of the simulation
still run with staging.
