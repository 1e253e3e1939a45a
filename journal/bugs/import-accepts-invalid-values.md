# Import stored values that INSERT rejects

- **Found by** the independent model tester of clients (`import_accepts_invalid_values`).
- **Symptom.** `900:00:00` became `838:59:59`. `Łódź` entered a `latin1` column, and became `?ód?` at the next restore.
- **Cause.** The importer converted with the SQL engine's `Type.Convert`, not with the assignment that INSERT uses.
- **Fix.** `newAssignmentParser` uses that assignment for every value outside the fast paths.
- **A failed first attempt.** The report said to convert "in strict mode, as `evaluateDefault` does". That function was not
  strict: `sql_mode` applies only in a session that says it is writing. With its context, even `abcd` entered a
  `VARCHAR(3)`. Both now use `newStrictContext`, which also stops a default of `(100 + 100)` from becoming 127.
- **Tests.** `TestValuesThatInsertRejectsAreRejected`, `TestDefaultThatDoesNotFitIsRejected`.
- **Cost.** None measured.
