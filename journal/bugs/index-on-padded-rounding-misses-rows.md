# An index on a rounded dividend changed an answer

**Found by** an independent model tester: `index_on_divided_rounding_misses_rows`.

**Symptom.** With an index on `CAST(ROUND(price, 8) / quantity AS DECIMAL(20,12))`, an equality on that expression missed its row.

**Cause.** A statement's `ROUND` keeps the scale of its operand, and that of a table definition pads it. The numbers are equal, so `IsSameExpression` accepted them.
But trailing zeros decide the digits of a quotient.

**Fix.** A query does not match an index if a quotient contains a rounding beyond the scale of its operand. That covers the indexes of 23a1ea9f and of dumps,
which do not get [the scale in their text](definition-keeps-quotient-digits.md).

**The same mistake elsewhere.** A new test binds random expressions as a definition and as a statement, and compares their values whenever `IsSameExpression` holds.
After the fix, 400,000 expressions showed no difference.

**Wrong guess.** `IF` and `CASE` pass those zeros on, and were excluded too at first. But a conversion to text uses the scale of the chosen branch, so no key depends on them.

**Cost.** Such a query scans the table or another index.

**Tests.** The script, `TestSameExpressionsHaveEqualValues`, and `testdata/padded_roundings.sql` of `TestGateway`.
