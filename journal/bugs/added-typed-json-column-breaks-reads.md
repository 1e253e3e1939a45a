# An added virtual `JSON_VALUE ... RETURNING` failed every read of a row

**Found by** an independent model tester: `added_typed_json_column_breaks_reads`.

**Symptom.** With a stored ISO time that has an offset, `ADD COLUMN` succeeded, and then `SELECT *`, `UPDATE` and the dump were error 1235.

**Cause.** A new virtual column is not validated, and [this function](typed-json-value-fails-restore.md) rejects some documents that MySQL accepts.

**Fix.** Such a column is validated. An offset and a JSON date or time now have MySQL's values.

**Cost.** That `ADD COLUMN` scans the table, so `ALGORITHM=INSTANT` is refused. A fraction beyond the precision of `DATETIME` stays error 1235, for the `ALTER TABLE` or the `INSERT`.

**Tests.** The script, and `testdata/typed_json_values.sql` of `TestGateway`.
