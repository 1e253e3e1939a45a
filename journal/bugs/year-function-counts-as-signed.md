# YEAR() counted as signed beside a parameter

**Found by** the independent model tester of the SQL fixes. An unsigned parameter in `YEAR(created) = ?` shortened a quotient elsewhere in the statement.

**Cause.** Since [the unsigned flag is kept](unsigned-parameter-counts-as-mismatch.md), it counted as a mismatch. MySQL's type is `YEAR`, which accepts both signs.

**Fix.** The comparison records that type.

**Test.** `TestGateway/repreparation`.
