# Index entries and CHECK constraints depended on the current date

**Found by** the independent model tester of index builds: `index_depends_on_current_date`.

**Symptom.** An index on `COALESCE(datetime_column, time_column)` held today's date, so on a later day writes would not find its entries.

**Cause.** `IsDeterministic` looked for a `TIME` only in the first operand of a call, and not in comparisons. `CHECK (d > NOW())` was accepted too, although
its rows fail the constraint when a dump is restored later.

**Fix.** `DependsOnCurrentDate` examines every operand and comparison. DDL rejects such a key with 3758, and a check that reads the clock with 3814. The test is not
part of loading a table, which would make existing tables unreadable. An existing index of this kind in the current encoding is still maintained, but is `outdated` and
absent from every plan: a verification that passes today proves nothing about tomorrow.

**Tests.** `TestAcceptedKeyExpressionsIgnoreTheCurrentDate` evaluates every function on all combinations of five operand types on two days.
`TestStoredDefinitions/old_descriptor_restores` has such an index. `testdata/stored_expressions.sql` has the rejections.

**Cost.** Queries that used such an index scan. If it is unique, it cannot enforce that across days, and must be replaced.
