# `export-keyspace` exchanged the columns of a truncated or imported table

Found by an independent model tester: `export_swaps_truncated_columns`.

**Symptom.** After `ADD COLUMN ... AFTER` and an import or `TRUNCATE`, the export of the orphaned rows exchanged two columns and exited with 0, although the table was recreated as the runbook said.

**Cause.** Both renumber the fields as a rewrite does, but the runbook named only `ALTER TABLE`. [The check for ambiguities](export-misreads-recreated-table.md) knew only dropped fields and added defaults.

**Fix.** The export also fails without output if there are rows and the table's fields have another order than its columns. The runbook, the help and the messages name `TRUNCATE` and imports.

**Cost.** A correct table of that kind needs `--accept-ambiguous-values`. That includes one without a primary key that has gained a column, since its hidden column stays last.

**Limit.** If later changes have restored the first order, an omitted `TRUNCATE` between them goes unnoticed.

**Tests.** The script, and `TestExportIsAmbiguousIfRowsFitAnotherHistory`.
