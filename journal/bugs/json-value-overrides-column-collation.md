# JSON_VALUE overrode the collation of a column

**Found by** the independent model tester of applications. A join on `email = JSON_VALUE(...)` missed rows in another letter case, and `NOT IN` deleted them. 3bddb47 does the same.

**Cause.** Its coercibility was 2; MySQL's is 4.

**Fix.** It is 4 in statements and defaults. A `CHECK` or an index keeps 2, so that no entry is orphaned. A query does not use an index for which that matters, and such a new definition is error 1235.
`IsSameExpression` ignores coercibility where nothing is merged, so `JSON_VALUE(...) + 0` still matches its index.
Beside `->>`, the collation of `JSON_VALUE` wins as before. MySQL agrees in `COALESCE` and `CONCAT`, and rejects a comparison or a `UNION`.

**Test.** `TestGateway/json_value_collation`.

**Not fixed.** An existing definition stays case-sensitive. Changing it needs a new key encoding.
