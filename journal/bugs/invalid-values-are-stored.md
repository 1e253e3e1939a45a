# Invalid values were stored as other values

**Found by** the independent model tester of clients. In strict mode `'1e400'` became the largest `DOUBLE`, and an unpaired surrogate escape in JSON became U+FFFD.

**Cause.** `parseDecimal` clamped the number before the range check, and Go's JSON decoder replaces such an escape.

**Fix.** Both fail as in MySQL. A table definition still accepts the escape, so `JSON_VALID` and `JSON_VALUE` give 1235: MySQL's 0 and NULL would disagree with an existing index.

**Not fixed.** A column stores -0 as 0. Its field is also its key encoding, in which equal values must have equal bytes.
[Two attempts failed](equal-values-have-other-forms.md).

**Test.** `TestGateway/invalid_values`.
