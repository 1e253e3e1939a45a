# An owner's crash repeated an import's foreign key check

Found by an independent model tester: `owner_crash_repeats_foreign_key_check`.

**Cause.** The owner checks the rows while the table is offline, which keeps parent rows from being deleted. After its crash the table came online, so no earlier result was valid.

**Fix.** About once a second, the owner stores the next key together with the etcd revision of the offline version. A new owner that finds that version current attaches its own lease, and continues.
The lease of a table with foreign keys lasts 30 s instead of 10 s, to outlast a failover.

**Safety.** A checkpoint is written after the older leases have ended, or names no row. While its version is current, no transaction can take a lease, so no parent is removed.
The publication is conditional on that same version. Whoever brings the table online, be it a deposed owner or a statement after the lease's end, thus voids both the checkpoint and the publication.
`import_checkpoint_hides_no_orphan` deletes a parent in that interval. It fails if a new check keeps the key of an old one. The simulation's imports have no foreign keys.

**Cost.** Without any worker, the table and deletions in its parents wait for 30 s instead of 10 s.

**Open.** The check starts again after an outage of all workers for more than 30 s, and after an error within it.
The table is still unreadable during the check (`import_check_blocks_reads_of_table`, split from the first script). Two designs were considered and not built:

| Design | Obstacle |
|---|---|
| A state of the table that stops only deletions in its parents | A transaction that has read the table and then deletes a parent would wait while it holds the lease that the publication needs. |
| Check online, and then only the parents that were removed since | No request lists a table's changes since a timestamp, so the last step would scan each parent twice. |
