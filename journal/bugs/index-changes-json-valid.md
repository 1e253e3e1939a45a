# An index changed `JSON_VALID` of a long number

**Found by** an independent model tester: `index_changes_json_valid`.

**Symptom.** With `KEY ((JSON_VALID(body)))` and the text `89014103211118510720`, `WHERE JSON_VALID(body) = 1` returned the row in a scan and omitted it through the index.

**Cause.** Since [an earlier fix](json-valid-fails-on-long-digits.md), a statement computes 1 and a table definition 0. `IsSameExpression` still matched the two.

**Fix.** It matches no expression with `JSON_VALID` of text. `IF(JSON_VALID(c), c->>path, NULL)` and such a `CASE` still match: neither branch returns the number.

**Cost.** A query on another such expression scans, unless it names a generated column. Stored values are unchanged.

**Open**, as `stored_json_valid_rejects_long_number`: a generated column and a `CHECK` compute 0, and NULL for `JSON_VALUE`. Another value needs a new encoding of definitions, because writes would not find the existing index entries. That was not attempted.

**Tests.** The script, and `testdata/typed_json_values.sql` of `TestGateway`.

**Later.** [One rule](../plan-dependent-answers.md) has closed what this entry leaves open.
