# Assigning a SET column to itself dropped the empty member

**Found by** the independent tester of the SQL fixes. With `flags SET('', 'a')` holding 3, `UPDATE t SET flags = flags` stored 2. MySQL keeps 3.

**Cause.** An assignment converts a `SET` through its text, which since 2f2520d has no comma after a leading `''`, as in MySQL. The value 1 was lost before that too.

**Fix.** A `SET` column that is assigned to itself is not converted. MySQL 8.4.2 does clear the bit for another column of the same type, `IF`, `COALESCE`, `VALUES()` and a self-join, so those are unchanged.

**Test.** `TestGateway/printed_values`.
