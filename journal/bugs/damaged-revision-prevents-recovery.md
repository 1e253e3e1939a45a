# A damaged revision key prevented the recovery of meta

Found by the independent model tester of the meta fixes: `damaged_revision_prevents_recovery`.

**Symptom.** A bit flipped in a record's revision on the only surviving meta node. It panicked at every start, also after `recover-meta`, so the catalog was lost.

**Cause.** bbolt checks the order of all keys when it opens a file for writing. The recovery accepted damage only after that.

**Fix.** The survivor first opens the file read-only, which omits that check, and copies it in the order of its pages. That also replaces damaged keys of branch pages.
A damaged record gets the revision that matches its checksum, of those that its `mod_revision` and its predecessor suggest. Without a match, as in formats 2 and 3,
it gets the lowest plausible one between its neighbors. Only a record that cannot be decoded, or for which no revision is left, is dropped.
The log names each, and the original stays as `retired-*.db`. A rename installs the copy, so a crash repeats the step.

| Option that lost, by reading | Reason |
|---|---|
| Dropping the record | A dropped tombstone revives a table, an account or a lock. A dropped put loses a definition. |
| Copying the key as it is | A huge revision sorts last, so an old put or tombstone overrides all later writes of its key, and the database's revision jumps. |

**Cost.** Each recovery copies the database once, which was not timed. Without space for that, it continues with the original.

**Limit.** A file with a damaged page header cannot be copied, and needs another meta node or a backup.

**Tests.** `TestSalvagedDatabaseOpens`, `TestRepairKeepsOrderAfterEveryBitFlipInRevision`.

**Later.** The independent model tester of this fix found [a damaged length](damaged-record-length-prevents-recovery.md), whose fix also narrows the limit above,
and [a dropped counter](dropped-counter-reissues-range-ids.md).
