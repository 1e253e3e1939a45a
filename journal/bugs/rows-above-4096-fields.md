# Rows with more than 4,096 fields were unreadable

**Found by** the independent model testers of storage and of limits: `too_many_columns_unreadable`, `rows_above_4096_fields_unreadable`.

**Symptom.** `CREATE TABLE` and `INSERT` succeeded. Every read failed after 60 s, and stores logged a corrupt row.

**Cause.** Only the decoder of packed rows enforced `MaxFieldCount`, and the hidden row id counts.

**Fix.** `CREATE TABLE` returns 1117 above 4,096 columns, as MySQL does. The decoder accepts 65,536 fields, more than any statement can write, so the existing rows
are readable again. The bytes of the format are unchanged.

**Test.** `TestStoredDefinitions/column_limit`.

**Cost.** An existing table above the limit must be split before its dump can be restored.
