# A forced commit failed a backup and every earlier AS OF

The review of [parallel commits](../indexed-writes.md#older-snapshots-after-a-forced-commit) found it by reading, and a test on real processes showed it.

**Cause.** A commit at c that is forced at f makes its ranges refuse every snapshot below f. Such a snapshot may scan the index with a list of forced commits from before this one, miss an entry, and then see its row.
The bound thus concerns the age of the reader's list, for which the snapshot's timestamp stood in.

**Fix.** A read can name a later timestamp l for its list. Its scans redo the entries as a snapshot at l would, and a range admits it if its bound is at most l.
`AS OF` takes l when it resolves its table, and keeps it for the transaction. A backup names the largest timestamp.

The journal had favoured a second replicated bound and a restart of the backup. That needs a new replicated format, repeats the backup's work, and leaves the times from c to f unreadable. This fix changes no stored state, and an earlier store ignores the field and refuses as before.

**Safety.** Let the snapshot be s.

- All rows of the commit are staged in one log entry, and no read of them had passed c. A read at s >= c meets their locks and waits for the outcome, and one below c never sees them. The rows alone are thus consistent at every s, which is all that a backup needs.
- If f <= l, every list that serves l has the commit, or the collector has redone it. A scan therefore finds each entry as a version at c, which s sees together with the rows.
- If f > l, the rows' range refuses the read as before. All reads of one snapshot have the same l, so none that has missed an entry sees the row.
- Only timestamps are compared, and neither reader writes.

**Limit.** A statement that reads only the index at s >= c, before the force, can lack an entry that a later one has. That entry's lock was missing, so the commit had not been acknowledged.

**Tests.** `TestParallelCommit`, whose case fails if the list is chosen by s, and `TestBackupAndPastSnapshotOutlastForcedCommit`, which replaces the expected failure. No scenario of the simulation has both past reads and forced commits.
