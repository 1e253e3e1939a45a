# A waiting schema change acted on a renamed table

Found by the independent model tester of schema changes: `waiting_truncate_empties_renamed_table` and `case_only_rename_orphans_table`.

**Symptom.** `TRUNCATE t` waited while `t` was offline. `t` was renamed to `archive` and got a row, and the `TRUNCATE` then emptied `archive`.
A waiting `RENAME TABLE t TO T` wrote that name into a table whose name key had become `u`, so that neither name reached it.

**Cause.** `TruncateTable` and `UpdateTable` took only a table id. Only drops and other renames compared the name again after a wait or a conflict.

**Fix.** `TRUNCATE`, a change of case, `RENAME INDEX` and `ALTER INDEX` compare the name in the version that they replace, and otherwise fail with 1146.

**Tests.** `TestTruncateSparesRenamedTable`, `TestChangeOfCaseSparesRenamedTable`.
