# A failed `INSERT ... SELECT` used up the ids of all its rows

- **Found by** the independent model tester of the first fixes of generated ids (`failed_insert_exhausts_ids`).
- **Symptom.** Beside other inserts, a few statements of 10,000 rows that failed at their first row exhausted a `SMALLINT` column.
- **Cause.** The statement took one interval for all rows before it checked any, and could return it only if no later value had been taken.
- **MySQL 8.4** loses 1 id to that statement. It loses all 1,000 ids of an `INSERT ... VALUES` of 1,000 rows that fails at its first, so that form is unchanged.
- **Fix.** Before an `INSERT ... SELECT` takes more than 16 values and more than 1/65,536 of the column's range, it evaluates the `CHECK`
  constraints and unique keys that do not involve the column. A violation then takes no value.
- **Rejected.** Growing intervals, as in MySQL, would make the ids of one statement non-consecutive, and would need the same early checks.
- **Test.** `TestSequences/failing_query`.
- **Cost.** Such a statement looks its unique values up twice. One that is killed, or loses to a concurrent insert of its unique value, can still leave the gap.
