# A view with new syntax passed the version gate

Found by an independent model tester: `new_view_passes_version_gate`.

**Symptom.** Before `finalize-upgrade`, a view with `JSON_VALUE ... RETURNING` was accepted. On a gateway of 23a1ea9f it was error 1235, and the dump of its database failed.

**Cause.** The [gate of stored expressions](new-expression-passes-version-gate.md) covered only tables.

**Fix.** `CREATE VIEW` and `ALTER VIEW` need cluster version 7 for `RETURNING`, `RAND(seed)`, a week in `STR_TO_DATE`, a character set or a collation in `JSON_TABLE`,
an empty match in `REGEXP_REPLACE`, and a subquery in `HAVING` on an outer column that is neither selected nor grouped. Refusing every view would break ordinary migrations.

**Wrong guess.** Reading the changes gave only the first four forms. Creating about 330 views from the queries of 27 scripts in `testdata`, and reading them with 23a1ea9f, gave the others. All 319 that the gate still accepts are readable.
`EXISTS` as an operand, keywords as names and index hints need no gate, since the stored query has parentheses, quotes and one hint.

**Open.** An independent model tester found two misjudged forms (`view_gate_misjudges_two_forms`); no fix was tried. A format or a pattern that is not a literal passes, and 23a1ea9f then fails only for such a value, as it does in a view of its own.
A correlated subquery inside an aggregate of `HAVING` is refused, although 23a1ea9f reads it.

**Test.** The script, which also checks that the neighbouring forms are accepted.
