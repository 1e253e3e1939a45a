# An upgrade did not name what 23a1ea9f had damaged

Found by an independent model tester: `upgrade_keeps_shortened_key`.

**Symptom.** After an upgrade, a unique key that had [lost a column](keys-lose-or-keep-parts.md) still made `REPLACE` delete another row, and nothing named it. The same held for unrounded values, orphans and `SET` masks.

**Fix.** `finalize-upgrade` requests the [verification of all rows](old-disk-violates-later-definition.md), once no earlier binary can write. It names each unrounded `DOUBLE(M,D)`, each value that violates its definition, and each foreign key with an orphan.
That command, and `cluster status` before it, also list every table that was altered under format 6, with its keys and `SET` columns.

**Why no repair exists, and that list cannot be exact.** In each row below, a correct history leaves the same descriptor and the same rows as the faulty one. No job record holds the statement, so no function of the stored state separates them.

| Damage | Correct history with the same state |
|---|---|
| `DROP c, ADD c` removed `c` from a key | `DROP c`, and then `ADD c` in a second statement |
| A widened column kept `code(5)` | The widening, and then a key that is declared with that prefix |
| A number became the `SET` with that bit mask | The change, and then an `UPDATE` to those members, once the old versions are collected |

A repair that changes the faulty state would therefore damage the correct one. `upgrade_repairs_no_shortened_key` remains an expected failure.

**Copies.** Every such history has a switch, so the first list has each table in which the damage arose. It omitted `CREATE TABLE ... LIKE` copies and restored tables, which have none.
A copy whose source was dropped equals a table that was declared that way, so only the list of all tables is complete. `finalize-upgrade` prints the others under a second heading, and `cluster status --json` has them until then.
A restore of a backup of format 6 prints the same list for its tables, and requests their verification. That costs one more scan.

**Tests.** `upgrade_keeps_shortened_key`, `upgrade_keeps_invalid_rows` and `upgrade_omits_copied_tables`.
