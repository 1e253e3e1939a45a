# A large `INSERT IGNORE` starved beside upserts

**Found by** the independent model tester of histories. A copy of 100,000 rows, beside ten upserts per second of the same ids, failed with 1213 after two minutes.

**Cause.** A retry reserved only rows that exist, and this statement writes none.

**Fix.** Once a statement on over 16 rows has lost one of its new rows, it reserves those too. An upsert of one row takes a row lock, so it then waits. The copy takes 5.5 s.

**Rejected.** Checking every insert against reservations would let one of whole ranges stop the appends to a table. An insert that takes no row lock, such as a plain one or a batch, can therefore still win (`bulk_insert_starves_beside_plain_inserts`, fixed by [the lock table](../lock-table.md)).
Checking inserts against only the listed keys [failed too](bulk-insert-starves-beside-plain-inserts.md).

**Regression.** The independent model tester of this fix saw such a statement, losing to plain inserts, reserve whole ranges and stall unrelated updates for up to 23 s.
It now does that only after losing an existing row (`large_insert_spares_other_rows`). As a result, a copy of a growing table still starves
beside upserts of its newest keys (`growing_copy_starves_beside_upserts`, fixed likewise; found by the independent model tester of that change).

**Cost.** Upserts of those rows wait for the retry.

**Test.** `TestRowLocks`. [The lock table](../lock-table.md) has replaced this fix and its test.
