# A table's previous definition conflicts with the catalog

Found by the independent model tester of meta's acceptance. Several bits flip in a table's current definition on the only surviving meta node, before its previous version is compacted.
After `accept-old-meta`, a renamed table can be listed under a name that another table has taken, and cannot be read or dropped. After a `DROP INDEX`, writes hang until that statement is repeated.

**Cause.** [The recovery](recovery-of-meta-misses-damage.md) drops a put with a wrong checksum, so the previous version becomes current. If only the checksum is damaged, this is a regression of that change.
`restoreName` skips a name that is taken, and `isIndexDropped` leaves an index that is not public to a job that has ended.

**Attempt.** Keeping a record whose checksum differs in exactly two bits passed its unit test, but was finished too late to be included. It does not cover damage to the value.

**Rejected by reading.** Counting the definition as lost makes the rows of every such table unreadable, also where the previous version works.

**Fix.** The [reconciliation](../old-meta-reconciliation.md) removes every index that is not public, and takes a later definition from the stores if they have one. A table whose name is taken becomes `recovered_ID`.

**Test.** `previous_definition_is_inconsistent`.
