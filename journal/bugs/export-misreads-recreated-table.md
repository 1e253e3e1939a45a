# `export-keyspace` shifted the columns of a rewritten table

Found by an independent model tester: `export_misreads_recreated_table`.

**Symptom.** For a table with a `DROP COLUMN` and a later `FORCE`, the row (1, 2, 300) was exported as (1, 300, NULL). Rows from before an `ADD COLUMN ... DEFAULT CURRENT_TIMESTAMP` got the time of the recreation. Neither had a message.

**Cause.** The runbook asked only for the changes of columns, but a rewrite renumbers the fields. The value of an added column for older rows is in the lost definition.

**First fix, replaced.** The runbook and the help ask for every `ALTER TABLE`, which gives the right rows, and the export warned. It still exited with 0, so a script would delete the only copy.
Its check also missed a shift if the column after the dropped one is always NULL.

**Fix.** If the table has a dropped field or an added default, the export first scans its snapshot. It fails without output if the rows end between a dropped field and the last one, or if there is an added default.
A constant default counts too: a tuple stores it for NULL, and a rewrite ends that exchange. `--accept-ambiguous-values` confirms the table, since the same bytes can be a correct export.

**Cost.** A second scan for such a table.

**Limit.** A row stores no types, so the export cannot notice exchanged columns of one width, or a history that the operator has omitted and the rows fit. No disk has the original value of `CURRENT_TIMESTAMP`.

**Tests.** The script, and `TestExportIsAmbiguousIfRowsFitAnotherHistory`.
