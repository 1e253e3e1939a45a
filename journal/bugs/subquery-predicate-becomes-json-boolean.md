# A subquery's predicate became a JSON boolean

**Found by** the independent model tester of applications. `JSON_ARRAY((SELECT COUNT(*) > 0 FROM t))` was `[true]`, and in MySQL `[1]`.

**Cause.** Only a column turned a condition into an integer.

**Fix.** So does a subquery, unless it has no table, aggregate, window or `HAVING`.

**Test.** `TestGateway/application_queries`.

**Remainder.** A predicate beside an aggregate or a window was [fixed later](grouped-predicate-becomes-json-boolean.md).
