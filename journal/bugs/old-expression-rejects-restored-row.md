# An expression of 22dcf4d rejects a restored row

**Found by** the independent model tester of the SQL fixes. After an upgrade, a dump failed to restore with 1690 under a `CHECK` or an index on `IF(p, u, u) - 10` or `u - 10`, with an unsigned `u` of 5.
An index on `DATEDIFF` of `0000-00-00` fails with 1235. All were reproduced on directories of 22dcf4d, which accepts no `DATE_FORMAT` in an index.

**Cause.** That release computed a value where the current expression fails. MySQL also reports 1690.

**First fix.** The index on `u - 10` was not `outdated`, so the upgrade steps missed it. It now is; queries still use it. The steps also name `CHECK` constraints.

**No such dump can restore.** A restored index needs an entry for each row, and the expression has no value for this one. `SHOW CREATE TABLE` reads no rows, so it could only omit every old expression, unique keys included.
Skipping a `CHECK` in a restore would admit invalid rows from any dump.

**Fix.** The dump fails instead, while the source can still be corrected. For a table of 22dcf4d, it evaluates those clauses on each row as the restore would, and names the row and the clause.

**Cost.** A dump of such a table encodes each row again. One that used to succeed, and restored after an edit, now needs the clause dropped first. Two rows that only the current rules make equal in a unique key are not detected.

**Tests.** `TestSignedEntriesOfUnsignedExpressionAreOutdated` and `TestDumpFailsExactlyIfOldExpressionRejectsRestoredRow`.
