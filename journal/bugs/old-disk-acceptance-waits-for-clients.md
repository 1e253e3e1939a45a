# `accept-old-disk` waited for clients, and then omitted tables

Found by an independent model tester: `old_disk_acceptance_waits_and_omits_tables`. [The rename of related tables](old-disk-with-foreign-key-is-never-accepted.md) had caused the wait.

**Symptom.** One open transaction on a child kept every store refused. The command then named neither a table that it had renamed nor one whose rows it had orphaned.

**Cause.** The rename was a switch, which waits for writers, inside a request that is repeated after 10 s. The response listed only the changes of the last attempt.

**Fix.** The rename publishes the related tables together without a pause, ends the retention of their leases, and ignores table locks. Meta reports a table that is already renamed, and orphans keyspaces only after all waits.
It no longer admits a disk whose table it could not rename.

**Argument.** Meta admits the disk only after the leases under the former name have ended, also in a repeated request, so no transaction reads the partial rows under it, [except an open reader](open-transaction-reads-incomplete-table.md).
Until then an old transaction can miss a foreign key of that table and leave an orphan. The accepted loss of the table's rows has that effect anyway, and `cluster verify-rows` lists them.

**Cost.** Open transactions on those tables fail within one lease. After a meta failover the command prints only the new name. A generated constraint name is not checked against those of other tables.

**A sibling,** from a tester's lead: `AS OF` under the former name still read the partial rows. Before the admission, the former versions with that keyspace get the new name too, and keep it if the table is renamed back.

**Tests.** The script, and `TestIncompleteTableIsRenamedOnceItsChildIsOnline`. The simulation accepts no loss.
