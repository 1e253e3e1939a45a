# `accept-old-disk` always failed for an incomplete table with a foreign key

Found by an independent model tester: `old_disk_with_foreign_key_is_never_accepted`.

**Symptom.** The stores' copies were taken during the rewrite of a child table. Every `accept-old-disk` failed, so no table could be read again.

**Cause.** [The rename to `incomplete_ID`](old-disk-serves-half-filled-table.md) used the path for tables without foreign keys, and any error failed the admission. No test had a foreign key, or a table with the new name.

**Fix.** Meta switches the table together with its parents and children, as `RENAME TABLE` does, and appends a number to a name that is in use. [The switch was replaced](old-disk-acceptance-waits-for-clients.md).

**Tests.** The tester's script, and `old_disk_with_incomplete_parent_is_never_accepted`. The simulation accepts no loss.

## The table kept its name beside a job

Another tester's `old_disk_serves_incomplete_parent_during_job`: while a job was changing the child, the parent served part of its rows.

**Cause.** Meta refused the rename, since a job has its own copy of the names and needs the stores to end, and admitted the disk anyway.

**Fix.** The rename also updates the foreign keys of a pending change. Meta waits for an offline table, or fails before it admits the disk.

**Argument.** The command cancels table changes, imports and restores before its request, so no job publishes its copy, and a rollback reads the catalog's. An offline table returns when its replacer's lease ends, which needs no store or worker.
One that a restore holds is complete, and is released as by `accept-old-meta`.

**Tests.** The script, and `TestIncompleteTableIsRenamedOnceItsChildIsOnline`.

## A complete table was renamed

`old_disk_renames_complete_table`: a current store had all rows. A live store is no proof, since it may have missed the end of the job too.

**A fix, undone.** Meta asked the serving stores. The table kept its name only if each range had, at the directory's epoch and outside a move, a member whose replica is sealed. No answer within 3 s meant a rename.

**Argument.** A sealed replica has every ingest. The accepted disk votes only once it has the log of each peer that an operator has not given up, so every later leader has the seal.
That needs a disk without any restart proof. A copy of the last process's disk could still use its fences, so the acceptance now voids them. Giving up the sealed store afterwards is a second accepted loss.

**Why it was undone.** An independent model tester lost the sealed store before the accepted disk had caught up, and removed it as `cluster status` advises. The table then served 0 of 3,000 rows under its name, without a message.
That is worse than a needless rename, so the bug is open again. The fix also [trusted a store of 23a1ea9f](old-disk-trusts-previous-release.md).

**Cost.** The voided proof stays. An accepted copy also waits for a peer that its process had fenced, and ignores `confirm-disk`.

**Tests.** The script, `old_disk_trusts_store_that_missed_rewrite` and `TestAcceptedOldDiskOfLastProcessHasNoProof`.
