# The dump of a rounded quotient of 23a1ea9f did not restore

**Found by** an independent model tester: `dump_of_rounded_column_does_not_restore`.

**Symptom.** Two values of a unique generated `ROUND(n / d, 6)` became equal in the restore, which stopped with 1062.

**Cause.** Each generated column of a dump got [MySQL's digits](definition-keeps-quotient-digits.md).

**Fix.** Only one of MySQL's dump does. The spelling identifies the source: MySQL prints no space before the count of digits.

**Rejected.** A marker in `SHOW CREATE TABLE` would miss the dumps that 23a1ea9f has written.

**Tests.** The script, and `testdata/rounded_quotients.sql` of `TestGateway`.
