# An owner's crash repeated an import's foreign key check

Found by an independent model tester: `owner_crash_repeats_foreign_key_check`.

**Cause.** The owner checks the rows while the table is offline, which keeps parent rows from being deleted. After its crash the table came online, so no earlier result was valid.

**Fix.** About once a second, the owner stores the next key together with the etcd revision at which the table went offline. A new owner that finds it offline since then attaches its own lease, and continues.
The lease of a table with foreign keys lasts 30 s instead of 10 s, to outlast a failover.

**Safety.** A checkpoint is written after the older leases have ended, or names no row. While the table stays offline, no transaction that writes can take a lease, so no parent is removed.
The publication is conditional on the last offline version. Whoever brings the table online, be it a deposed owner or a statement after the lease's end, thus voids both the checkpoint and the publication.
`import_checkpoint_hides_no_orphan` deletes a parent in that interval. It fails if a new check keeps the key of an old one. The simulation's imports have no foreign keys.

**A stop was worse than a crash.** An owner that got SIGTERM, or resigned, revoked that lease, so the table could come online before its successor started. A lead of an earlier reader; `owner_stop_repeats_foreign_key_check`
then repeated 84,183 of 120,000 rows. The lease is now left to expire if the term has ended. A pause or a cancel of the job still revokes it.

**Cost.** Without any worker, the table and deletions in its parents wait for 30 s instead of 10 s.

**Open.** The check starts again after an outage of all workers for more than 30 s (`worker_outage_repeats_foreign_key_check` repeated 84,583 of 120,000 rows), and after an error within it.

## The table was unreadable during the check

**Cause.** An offline version admitted no lease, although only writers must wait.

**Fix.** The marker of the first offline version says that it is readable. A gateway leases it for plain reads, and makes every pinning access wait for the next version.
After the check, the owner publishes a second offline version without that mark, waits for the older leases, and then publishes the rows.
A transaction that has read the table and then pins it gives its lease up before it waits. That removes the deadlock for which this design had been rejected.

**Safety.**

- Every write and every locking read pins each table that it uses, and a deletion in a parent uses the children. No pin is admitted to an offline version, whether the lease is new or held.
- No lease on the old rows covers a timestamp from the publication on, because the second version admits none and its predecessors have ended. A gateway that misses the watch only lets its lease expire.
- A transaction that has given its lease up finds the imported version newer than its snapshot, and gets 1213. After a rollback it continues on the same rows.
- The marker counts only with the revision of the version that the gateway has read, and the grant is conditional on that version. Its creation revision identifies the checkpoint through both versions.

**Cost.** One more version, which an open reader delays by up to 10 s; new readers wait for that too. It needs cluster version 7, because 23a1ea9f could not undo the second version after a crash.
Without a worker, a waiting writer proceeds up to 5 s after the owner's lease has ended.

The rejected alternative checks online, and then only the parents that were removed since. No request lists a table's changes since a timestamp.

**Tests.** `import_check_blocks_reads_of_table`, `import_reader_removes_no_parent`, and the first case of `owner_crash_repeats_foreign_key_check`.
`TestReplacementAdmitsOnlyPlainReadsDuringCheck` fails without the second version, and without the release of a held lease. These are directed tests, since the simulation's imports have no foreign keys.
