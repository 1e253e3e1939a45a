# Keys lost a column, or kept a prefix

Found by an independent model tester: `readded_column_loses_key`, `widened_column_keeps_key_prefix` and `full_length_prefix_merges_rows`.

**Symptom.** `DROP c, ADD c` removed `c` from its keys. `UNIQUE (code(5))` on a `VARCHAR(5)` stayed a prefix after a widening. `REPLACE` then deleted other rows.

**Cause.** A key part followed only the successor of its column, and equivalent parts had two forms.

**Fix.** As in MySQL, a part takes the first column that succeeds its own or is new and has its name. A prefix of the whole length is stored as none, judged by the old and the new type.
MySQL gives a replaced string column the old length as a prefix, which is the same hazard, so a longer replacement is error 1235.

**Cost.** A stored prefix of the whole length is removed when its column's type changes, which rebuilds the key. The first fix did so in any change of the table,
and an independent model tester showed that `ADD COLUMN` was then no longer instant (`upgraded_tables_reject_rename_and_instant_change`).
A key that was already changed looks like a declared one. `SHOW CREATE TABLE` shows it, and only its owner can tell that it is wrong.

**Tests.** The scripts, `testdata/changed_keys.sql`, `TestChangeMatrix` and `damaged_definitions_of_format_6`.
