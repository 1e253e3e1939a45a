# `accept-old-disk` always failed for an incomplete table with a foreign key

Found by an independent model tester: `old_disk_with_foreign_key_is_never_accepted`.

**Symptom.** The stores' copies were taken during the rewrite of a child table. Every `accept-old-disk` failed, so no table could be read again.

**Cause.** [The rename to `incomplete_ID`](old-disk-serves-half-filled-table.md) used the path for tables without foreign keys, and any error failed the admission. No test had a foreign key, or a table with the new name.

**Fix.** Meta switches the table together with its parents and children, as `RENAME TABLE` does, and appends a number to a name that is in use.

**Open.**

| Bug | Why it is not fixed |
|---|---|
| The table keeps its name and serves part of its rows while a job is changing a related table with a foreign key, or a generated constraint name is in use. The command and meta's log name it (`old_disk_serves_incomplete_parent_during_job`). | A job has its own copy of the names, and its rollback needs the stores. Refusing the disks would make all tables unreadable for good. |
| The table is renamed although current stores have all its rows (`old_disk_renames_complete_table`). The command says when to rename it back. | A live store is no proof: it may have missed the end of the job, and form a quorum with the old disk. Registrations list unsealed keyspaces, but do not show that a store has each range sealed. Not attempted. |

**Tests.** The tester's script, and `old_disk_with_incomplete_parent_is_never_accepted`. The simulation accepts no loss.
