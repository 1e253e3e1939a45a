# A subquery of an upsert missed the statement's earlier rows

**Found by** the independent model tester of applications. A path that `ON DUPLICATE KEY UPDATE` computed from the parent's row had the parent's old name.

**Cause.** A subquery reads the table as it was before the statement. In MySQL it sees the earlier rows.

**Fix.** Error 1235 unless the statement has one row of `VALUES`, as for such a subquery in `VALUES`.

**Test.** `TestGateway/application_queries`.

**Cost.** A subquery that reads only unchanged rows is rejected too.
