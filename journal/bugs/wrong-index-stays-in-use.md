# A wrong index stayed in use after an upgrade or an accepted loss

**Found by** the independent model tester of the documented limits: `damaged_old_index_stays_in_use` and `dropped_index_is_public_again`.

**Symptom.** After the upgrade from 22dcf4d, a query without hints returned a deleted row and an old value. After `accept-old-meta`, an index that had been dropped did the same, or made queries wait for ranges that no longer existed.

**Cause.** An index was either being built or trusted. The documents asked the operator to verify every index, and queries used them before, during and even after a failed verification.

**Fix.** A table version lists its unverified indexes by keyspace. Writes maintain them, plans omit them, and `FORCE INDEX` gives 1712.

- A descriptor from before format 4 lacks `is_verification_tracked`, and all its indexes are marked whenever it is decoded, so no migration can be interrupted. That includes indexes of 3bddb47: nothing records which release wrote an entry, and that release could leave stale entries too.
- `range recover`, `accept-old-disk`, `accept-old-meta`, and `remove-node` of a store that a restarted replica awaits, mark every index and wait for older schema leases before the loss takes effect. All tables are marked, because a lost range can hold the primary key of any transaction.
- The owner among the workers verifies the marked indexes. It cannot pass too early, since a range that will lose writes is unreadable until it has. A mark carries its table version, so a verification from before a second loss does not remove it.
- A snapshot from before the verification still omits the index: later writes may have corrected it.
- A failed verification, also one by `index verify`, leaves the index `mismatched`. If entries may be missing from a unique index, writes that add a value fail too, since a duplicate would prevent the rebuild.
- An `AUTO_INCREMENT` counter, which `accept-old-meta` deletes, is read from the rows if its only key is unverified.

**Rejected.** A flag in `Index` would be copied by `TRUNCATE` and `CREATE TABLE ... LIKE`, whereas a mark by keyspace ends with the keyspace. Raising `public_timestamp` after a verification would hide the index from older snapshots, but also from a running dump.

**Tests.** `TestIndexThatLostWritesServesNoQuery` and `TestIndexThatOldMetaListsAgainServesNoQuery` (cmd/rangefill), `verification_test.go` (catalog), and `test/upgrade`.

**Cost.** Until its verification, queries that need an index scan the table. A verification reads the table and the index once, is not paced, and starts again if the owner dies. Its result is a schema change, which can fail a long transaction or a running import of that table.

**Later.** Writes [wait for a pending unique index](unverified-unique-index-admits-duplicate.md), which at first admitted duplicates.

**A store that dies during its drain** (found in review). `remove-node` decided once, before it polled, whether a restarted store awaited the removed one. It now decides before each request that can accept the loss. Test: `TestRemovalPreparesLossOfStoreThatDiesDuringDrain` (operator/admin).

**Blocked verifications** (found in review). The quorums were checked only before a verification, so four that lost theirs later kept all other indexes waiting. A verification now ends after 50 s without a quorum, and starts again when that returns. A range that is unavailable although its stores are alive [was covered later](partitioned-workers-stall-builds.md). Test: `TestRunningVerificationEndsDuringLongOutage` (cluster/verify).
