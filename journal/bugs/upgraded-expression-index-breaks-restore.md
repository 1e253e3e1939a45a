# A dump with an index on YEAR() of a zero date did not restore

- **Found by** the independent model tester of builds (`upgraded_expression_index_breaks_restore`).
- **Symptom.** 22dcf4d built `KEY ((YEAR(d)))` over `0000-00-00`. After the upgrade the index was not `outdated`, and restoring a dump failed with 1235.
- **Cause.** `scalarv1.HasSameValues` lists `YEAR`, `MONTH` and `DATE`, whose current versions rejected that date.
- **Fix.** They return 0, 0 and the zero date, as MySQL and the old entries do. The other parts of a date return MySQL's 0 or NULL.
  No entry changes, since each of these calls was an error.
- **Failed attempt.** Accepting every operand of a date type gave a wrong answer: under `NO_ZERO_DATE`, MySQL's `YEAR((SELECT MAX(d) FROM t))`
  is NULL. Subqueries and parameters stay rejected, and so does `DATE` under that mode, whose result depends on the operand's expression.
- **Open.** Other functions, such as `DATEDIFF`, [still reject the date](old-expression-rejects-restored-row.md). An old index on one is `outdated`, so the upgrade steps list it.
- **Tests.** `TestEncodingsAgreeOnFunctionsOfZeroDate`, `TestGateway/zero_dates`.
