# Valid statements gave error 1064

- **Found by** the independent model tester of applications.
- **Symptom.** `REVOKE ALL PRIVILEGES ON db.* FROM u`, `DELETE FROM t AS x`, `SELECT 1; -- comment`, `DO`, `DELETE IGNORE` and `:=` in an
  expression were syntax errors. So were `LOW_PRIORITY`, `HIGH_PRIORITY`, `DELAYED` and `QUICK` in writes, and `DESCRIBE t c`.
- **Cause.** The parser's grammar lacks them, and any text after a semicolon counted as a second statement.
- **Fix.** The first three and the modifiers are spellings of supported statements, and now run. The others give 1235 with a rewrite.
  The alias stays in `Statement.Text`, which the home gateway of a forwarded write parses again.
- **Options that lost.** `DELETE x FROM t AS x` allows no `ORDER BY` or `LIMIT`. Dropping the trailing comment in `Parse` would change
  the number of results on a connection with multiple statements.
- **Limit.** The grammar has other gaps, such as `SELECT HIGH_PRIORITY`.
- **Test.** `TestGateway/missing_syntax`.

## A lead that was no bug

The same tester saw error 1146 between the two `RENAME TABLE` statements of a swap under `LOCK TABLES`, and expected a wait.
MySQL 8.4.2 gives 1146 there too, also to a writer that was already waiting, and also with `ALTER TABLE ... RENAME` or `DROP TABLE`.
The tester's workload got 176 such errors in 32 swaps on MySQL. Only a rename of both tables in one statement avoids them, and that is error 1235 here.
