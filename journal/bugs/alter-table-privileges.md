# `ALTER TABLE` checked the wrong privilege, and listed duplicates

Found by an independent model tester: `index_clauses_check_wrong_privilege` and `alter_lists_duplicates_without_privilege`.

**Symptom.** With only index clauses, it needed `INDEX` instead of `ALTER`. With a column clause, it showed all duplicates to an account without `SELECT`.

**Cause.** `CREATE INDEX` has the same syntax tree. Each kind of job had its own redaction.

**Fix.** The parser records the statement, and one function redacts both kinds of failure.

**Cost.** As in MySQL, an account with only `INDEX` must use `CREATE INDEX` and `DROP INDEX`.

**Tests.** The scripts.
