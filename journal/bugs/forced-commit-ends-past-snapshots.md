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

**Tests.** `TestParallelCommit`, whose case fails if the list is chosen by s, and `TestBackupAndPastSnapshotOutlastForcedCommit`, which replaces the expected failure. The scenario `past_reads_of_forced_commits` fails without `past_forced_list`.

## One time had two answers

That fix left a gap, which its author noted. A statement that read only the index at s >= c, before the force, lacked an entry whose lock was missing. A later statement with the same time found the row.
`past_index_read_lacks_forced_commit` shows it on real processes: 10 through the index, and then 99 through the table.

| Option | Outcome |
|---|---|
| `AS OF` uses no index | Not built. The documented undo of a deletion would scan the table for each row. |
| Refuse the times from c to f for good | Not built. That was the first bug. |
| **Decide the table's commits before the index is read** | Chosen. |

**Rule** (`past_index_sweep`). Before a past snapshot reads an index, its gateway runs the collector's [lock sweep](../lock-probes.md) over the table's rows, up to some m >= s, until no lock up to s is pending.
It then takes a new l (`swept_list_timestamp`). It remembers m and l for each table, and m is at least 10 s before the present, so older times need no further sweep.

**Safety.** A commit at c <= s has a start timestamp of at most s.

- If its rows were staged when their range was swept, the sweep has decided it. If they arrive later, they are not staged, since the sweep counts as a read at m; the commit then takes a timestamp above s.
- So no commit up to s is forced after the sweep, and each earlier one has f <= l. By the argument above, every scan finds its entries.
- No index read misses an entry any more, so the reads of one snapshot may have different values of l. One with an l below f is refused, as before.
- A timeout or a lost reply fails the statement, and nothing is remembered. A pause only makes l older, which refuses more reads. No clock is compared.
- An accepted loss can bring a lock back after the sweep. It also marks all indexes as unverified.

**Cost.** Such a statement sends one probe to each store of the table, unless its gateway has swept past that time. It fails after a minute while any range of the table is unavailable, even if it needs no row.

**Tests.** The script, and the scenario, which fails within four seeds without either safeguard. At first it needed hundreds: the simulation hid a primary key's status from the reader that forced it, so each run had one force, at its end.
