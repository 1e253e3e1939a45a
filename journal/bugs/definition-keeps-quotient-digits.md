# A table definition rounded a quotient to other digits than MySQL

**Found by** independent model testers: `rounded_quotient_column_is_refused` and `modified_operand_keeps_quotient_digits`.

**Symptom.** A generated `ROUND(n / d, 6)` of integers was error 1235. From MySQL's dump, or after a `MODIFY` of an operand, it stored 0.666667 where MySQL stores 0.666700.

**Cause.** MySQL rounds to at most the operand's scale. A stored expression keeps the digits that it names, because the rows and entries of 23a1ea9f hold them.

**Fix.** A new definition gets the scale in its text: `ROUND(n / d, least(6, 4, 4))`. Every release and MySQL compute the same value for that, so it needs no cluster version.
The written count stays in the text, so `ALTER TABLE` derives the limit again if the operands change the scale. Such a change rewrites the table anyway.

Every rounding in an expression with a division gets the limit, since `ROUND(price, 9) / 7` had other digits too.

**Rejected.** Lowering the count loses it for a later `MODIFY`. A versioned rule would have frozen every other difference between a statement and a definition too.

**Cost.** `SHOW CREATE TABLE` prints the added call, and a query for `ROUND(n / d, 6)` does not use such an index.

**Unchanged.** A `CHECK` or an index in a dump keeps its digits. The dump may be one of 23a1ea9f, whose rows must restore.

**Tests.** The scripts, and `testdata/rounded_quotients.sql` of `TestGateway`.
