# `AS OF` read the half-filled rows of a dropped table

Found by an independent model tester: `old_disk_serves_half_filled_past_table`. 23a1ea9f has it too, and [the mark on the keyspace](open-transaction-reads-incomplete-table.md) did not cover it.

**Symptom.** The stores were copied during a rewrite of a table with a retention, which was then dropped. After `accept-old-disk`, `AS OF` counted 0 of 3,000 rows, and the command had not named the table.

**Cause.** The command compared the disk's unsealed keyspaces only with the current version of each table.

**Fix.** The former versions with such a keyspace get the name `incomplete_ID`, and the command lists them. That also covers `TRUNCATE` and a second rewrite.

**Argument.** Each statement reads the history from etcd, and the renames precede the admission of the disk, so none that starts afterwards finds those rows under the former name.
A rename is conditional on its record, and the history is listed again until none is left. A repeated request, also to another leader, finds the new names and reports them.
No retention changes, so nothing is deleted. Ending those snapshots instead would lose rows that another store may have whole.

**Limits, by reading.** A statement that already waits for the stores has resolved its name; the runbook's stop of all nodes ends it. A drop that has started but not finished during the command enters the history under its own name.

**Tests.** The script, and `TestIncompleteRowsOfDroppedTableNeedNewName`. The simulation accepts no loss.

**Not a bug: an empty export.** The tester saw `export-keyspace` of such a keyspace succeed without rows. It prints what the stores hold, and after an accepted loss no keyspace is known to be complete.
The job only copied rows whose source is the earlier keyspace, the files or the backup. The manual now says that such an export may be empty.
