# Three locking statements differed from MySQL

- **Found by** the independent model tester of locks and accounts.
- **Symptom.** A `READ ONLY` session could take a `WRITE` lock, `CREATE TABLE` succeeded under `LOCK TABLES`, and
  `FOR UPDATE` on `information_schema` gave 1105.
- **Cause.** Two checks were missing, and the engine's error for `AS OF`, which carries locking clauses, had no code.
- **Fix.** The first two give 1792 and 1100, as MySQL 8.4 did in a comparison; only the session's access mode counts there.
  The third gives 1235, where MySQL refuses with 1142 or 3550.
- **Test.** `internal/gateway/testdata/table_lock_errors.sql`.
- **Cost.** A program must create its tables before `LOCK TABLES`.
