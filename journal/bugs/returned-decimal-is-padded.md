# `RETURNING DECIMAL` is padded in JSON and in a string column

**Found by** an independent model tester.

**Symptom.** `JSON_ARRAY(JSON_VALUE(... RETURNING DECIMAL(6,2)))` of 2.2 was `[2.20]`, and `[2.2]` in MySQL. `CONCAT` and `CAST` to `CHAR` give 2.20 in both.

**Cause.** `extractNumber` padded the value to the scale of its type.

**Fix.** It does not for an operand that a statement converts to JSON or assigns to a string column. No index matches such a call, and table definitions keep their values.

**Open**, under `joined_view_keeps_returned_digits`: JSON of a view's column or of an aggregate's result. A generated string column keeps its padding too. The former read a slot that was computed before the conversion is known. Removing the padding everywhere was not attempted, because existing keys may depend on it.

**Test.** `testdata/typed_json_values.sql` of `TestGateway`.

**Later.** [One rule](../plan-dependent-answers.md) has closed what this entry leaves open.
