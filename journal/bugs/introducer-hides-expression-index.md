# No query used an expression index from MySQL's dump

**Found by** a model, while it tested typed `JSON_VALUE`.

**Symptom.** After a restore, a query for `CAST(j->'$.a' AS SIGNED)` scanned the table beside an index on that expression.

**Cause.** MySQL prints each string of an index expression as `_utf8mb4'$.a'`. That binds to a call, which `IsSameExpression` did not match with a literal.

**Fix.** In the arguments of a call, a `utf8mb4` introducer of a `utf8mb4` literal is ignored. The call's collations are still compared.

**Unchanged.** The operands of a comparison must agree as written, because a comparison converts a literal by other rules than a call.

**Tests.** `testdata/dumped_literals.sql` of `TestGateway`. `TestSameExpressionsHaveEqualValues` now adds introducers to half of its definitions.
