# A garbage collection continued across a snapshot

Reproduction: `collection_across_snapshot_restores_deleted_rows`.

**Found by** the independent tester of replication. One replica returned 100 deleted rows, and `range check` failed.

**Cause.** A collection detects a changed base by the epoch and `RewriteId`. A snapshot copied the sender's id, and a
merge keeps the left range's, so two replicas could share an id although their right halves had different bases. A
collection that began before a second snapshot then deleted tombstones that the installed base needed. By the
same path it could delete inserted rows that only its old base included.

**Fix.** The receiver draws a new `RewriteId` for every snapshot. All other changes of base that a collection does not
make itself raise the epoch, or occur before the seal. There is no cost.

**Test.** `TestSnapshotChangesRewriteID`.
