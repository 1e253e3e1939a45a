# Defaults and generated columns rounded a `DOUBLE` into `YEAR` and `BIT`

**Found by** an independent model tester: `stored_expression_rounds_double`.

**Symptom.** 2020.7 became 2021, where MySQL and an `INSERT` store 2020.

**Cause.** The earlier fix of assignments exempted all expressions of a table, because stored values and index entries hold their results.

**Fix.** A default truncates; nothing stored depends on it. A new generated column gets `floor(...)` or `truncate(..., 0)` in its stored text, and so does one whose operand an `ALTER TABLE` makes floating-point.
Every release computes the same value for that text, so it needs no cluster version. `ADD COLUMN` with a default that reads the row truncates under [the current rules](upgrade-mixes-column-conversions.md).
`MODIFY` from `DOUBLE` to `YEAR` rounds in MySQL too, and is unchanged.

**Not repaired.** A generated column of 23a1ea9f keeps rounding until `MODIFY` declares it again or a dump restores it, because its index entries hold the rounded values.
An independent model tester noticed that a stored 2021 thus restores as 2020. A dump has no generated values, and MySQL computes 2020 from the same text.
With a unique key on the column, the rows 2020.2 and 2020.7 then fail with 1062, on MySQL too.

**Cost.** `SHOW CREATE TABLE` prints the added call. A value between 2155 and 2156 becomes 2155, where MySQL fails.

**Tests.** The script, and `testdata/truncated_doubles.sql` of `TestGateway`.

**A regression**, found by an independent model tester. The added `floor` stayed after `MODIFY` made the operand a `DECIMAL`, so 21.7 became 2021 instead of 2022.
The stored text does not show who wrote the call, so it cannot be removed. That change is now error 1235 unless the statement also declares the generated column again. The same test covers it.
