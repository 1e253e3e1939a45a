# A derived table of a write shared one random sample

**Found by** the independent model tester of the SQL fixes. `INSERT ... SELECT * FROM (SELECT (sample) ...) y` stored one sample in all rows.

**Cause.** [The fix for subqueries of writes](merged-random-sample-is-redrawn.md) also applied inside a derived table, where MySQL merges again.

**Fix.** The rules of a `SELECT` apply there.

**Test.** `TestGateway/random_samples`.

**Remainder.** 8 of 63 compared writes still differed. [A later fix](random-derived-tables-differ.md) covers them.
