# `CREATE UNIQUE INDEX` fails the write of an unread row

- **Found by** an independent model tester: `unique_build_fails_unrelated_write`. It breaks G8, and is a regression of [the fix of a lost update](refilled-key-loses-update.md), which no release has.
- **Symptom.** A transaction read row 1. Another client renumbered a column and created a unique index on it. The transaction incremented row 2, and got 1213.
- **Cause.** `followSwitch` applies the new index to the earlier snapshot, in which row 1 has the value that row 2 has now.
- **Why no exemption is safe.** In `serial_order.sql`, a client finds a read row by that value after the same changes, and overwrites it. The versions do not tell the two apart.
- **State.** Open, since the lost update is worse. A retry has a snapshot with the index.

[The rule that replaced origins](../lost-updates.md) has since fixed the script: an increment overwrites nothing, and no index takes part in the check.
