# A typed `JSON_VALUE` failed the restore of MySQL's dump

**Found by** an independent model tester.

**Symptom.** A generated column, an index, a `CHECK` or a default with `JSON_VALUE(... RETURNING SIGNED)` was error 1235.

**Cause.** The parser lacks `RETURNING`, and a stored text got none of the rewrites of a statement.

**Fix.** A descriptor holds MySQL's spelling, which `ParseStoredExpression` rewrites only after the parser has rejected it. 23a1ea9f cannot read that, so it needs cluster version 7.
`CHAR`, `DATE` and `DATETIME` join the numbers.

**Limits.** `FLOAT`, `TIME`, `YEAR`, `JSON` and other character sets stay error 1235, and so does a row with a number or a date in an unusual spelling.
MySQL 8.4.2 compares digits of the result that it neither prints nor stores: 2.5 as `DECIMAL(10,0)` prints 3 and does not equal 3. Here a comparison rounds the number first, and such a time is rejected.

**Test.** `testdata/typed_json_values.sql` of `TestGateway`.
