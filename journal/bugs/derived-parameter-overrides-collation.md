# A selected parameter overrode a collation

**Found by** the independent model tester of the SQL fixes. A `DELETE` that joined `(SELECT ? AS v)` with `->>`, `JSON_VALUE` or an `ascii_bin` column also deleted rows in another letter case. 3bddb47 does the same, except for `JSON_VALUE`.

**Cause.** The select item had the parameter's plain type, and so a column's coercibility.

**Fix.** `GetSelectedType` gives it that of a literal.

**Test.** `TestGateway/parameter_coercibility`.

**Cost.** A `UNION` of a latin1 column and a parameter outside latin1 is error 3854. MySQL reports 1267.
