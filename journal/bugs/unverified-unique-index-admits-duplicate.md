# An unverified unique index admitted a duplicate

**Found by** a review of the recovery commands: `accepted_loss_breaks_constraints`.

**Symptom.** After `range recover`, an `INSERT` of an existing value succeeded. The duplicate then also prevented the rebuild of the index.

**Cause.** Queries avoided an unverified index, but writes took the absence of an entry as the absence of the value.

**Fix.** A write that adds a value to a public, unverified unique index waits until its schema lease is superseded, and then fails as
after any schema change: an autocommit statement runs again, and a transaction gets 1213. After 50 s it gets 1712. An upsert also waits if
it finds no row in that index, since a later key would otherwise select another row. Deletes, NULLs and unchanged values do not wait.
Unique indexes have their own four verification slots.

**Rejected.** A scan of the table per statement costs as much as the verification. An immediate error fails applications during a
verification that takes a second. An exemption for the upgrade is unsound, because both earlier releases could lose entries.

**Cost.** After an upgrade or an accepted loss, a table with a secondary unique key takes no new value until that key is verified, which
needs a worker and every range of the table. 12 billion rows took [30 s on 60 workers](../../docs/scale.md). A waiting statement keeps its row locks.

**Test.** `TestNewUniqueValuesWaitForVerification` (gateway).

## Not fixed: a transaction remains in part

`accepted_loss_leaves_partial_transaction`. A committed version does not list the transaction's other keys, and the lost range's survivor has
no trace of a write that it missed. The surviving data is therefore the same whether the transaction wrote one row or two, and no procedure can
name or undo only the affected transactions. Undoing everything after the survivor's last write would discard acknowledged writes in every
healthy range. The commands name the affected tables, and this consequence, before they accept the loss.
