# JSON_VALUE was rejected in a list

**Found by** the independent model tester of the SQL fixes. `JSON_VALUE(...) IN (column, 'x')`, also in an existing default, and a new `CHECK` with `FIELD(JSON_VALUE(...), 'a')` gave 1235.

**Cause.** After [the change of its coercibility](json-value-overrides-column-collation.md), the pairs of the list had different collations. The comparison of definitions ignored that `FIELD` uses only its first operand's.

**Fix.** Such a list of utf8mb4 text uses one merged collation, and `FIELD` is compared by the collation that it uses.

**Test.** `TestGateway/json_value_collation`.

**Remainder.** A simple `CASE`, a list with NULL or another character set, and 3854 in a default were [fixed later](json-value-default-rejects-rows.md).
