# A rename after one that had timed out aborted an open writer

**Found by** an independent model tester, as a lead. Five kinds of rename then ran beside a writer of 22 s, each with and without an earlier attempt that got 1205.

| Rename, with the default `lock_wait_timeout` | The writer, without that attempt | After it |
|---|---|---|
| One table without foreign keys, also by `ALTER TABLE` | 1213, as the manual says | 1213 |
| Two tables | Commits | Commits |
| A child or a parent of a foreign key | Commits | 1213 |

**Cause.** The timed-out attempt had published a version, so the writer's lease was a retained one. The rename of one table first tried a plain publication, which ends that retention and waits for the lease's expiry.
Only then did it find the foreign key, and repeat itself as a switch, which would have waited for the writer.

**Fix.** `RenameTable` rejects a table with foreign keys or children before it publishes anything.

**Test.** `repeated_rename_aborts_writer`.
