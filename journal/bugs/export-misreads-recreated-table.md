# `export-keyspace` shifted the columns of a rewritten table

Found by an independent model tester: `export_misreads_recreated_table`.

**Symptom.** For a table with a `DROP COLUMN` and a later `FORCE`, the row (1, 2, 300) was exported as (1, 300, NULL). Rows from before an `ADD COLUMN ... DEFAULT CURRENT_TIMESTAMP` got the time of the recreation. Neither had a message.

**Cause.** The runbook asked only for the changes of columns, but a rewrite renumbers the fields. The value of an added column for older rows is in the lost definition.

**Fix.** The runbook and the help ask for every `ALTER TABLE`, which gives the right rows. The export warns if rows fill a dropped field and none fills the last, and if they take an added column's value.

**Why it is no error.** The same bytes are a correct export if the last column is NULL in every row, since a tuple may omit trailing NULLs. No disk has the lost definition, so the original time cannot be recovered either.

**Test.** The script.
