# `CREATE TABLE ... SELECT` gave a column without a default the default NULL

**Found by** an independent model tester, as a lead.

**Symptom.** An `INSERT` into the copy that omitted such a column stored NULL. MySQL gives 1364 after `DROP DEFAULT`, and for a `NOT NULL` column that an outer join made nullable.

**Cause.** The copy is created from the text of its columns, and no syntax declares a nullable column without a default.

**Fix.** The generated statement carries the names of those columns. Like `DROP DEFAULT`, that takes effect from cluster version 7.

**Cost.** Such an `INSERT` into a new copy fails, as in MySQL.

**Test.** `testdata/table_copy.sql` of `TestGateway`.
