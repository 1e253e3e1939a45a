# A query used a key that held other values

**Found by** the independent model testers of index builds and of SQL answers: `expression_index_changes_answer`, `row_id_column_matches_hidden_key`.

**Symptom.** Queries lost rows after `CREATE INDEX`: under another connection collation, under `REAL_AS_FLOAT`, and with a column named `2024`. A declared column
`_row_id` was searched in the hidden primary key, so a `DELETE` removed another row.

**Cause.** `KeyPart.IsComputedBy` compared printed text, which has neither inner collations nor quotes, and the name of the hidden column.

**Fix.** `scalar.IsSameExpression` compares bound trees. A hidden column matches nothing. Requiring equal collations in every node would have been simpler, but drivers log in
with `utf8mb4_general_ci`, and would have lost every index whose expression has a string literal. So a collation counts only where an operation reads it.

**Test.** `testdata/stored_expressions.sql` of `TestGateway`, which also checks that such sessions keep their indexes.

**Cost.** A query whose expression differs from the key's in a collation that matters now scans.
