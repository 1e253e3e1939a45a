# Stored expressions changed their meaning

**Found by** the independent model testers of the operator's tools, index builds, limits and SQL answers:
`check_loses_parentheses_of_is_null`, `stored_is_null_loses_parentheses`, `index_drops_literal_type`, `long_stored_expression_breaks_table`,
`literal_default_is_misread`, `stored_expression_uses_session_collation`, and `zero_year_default` of `small_wrong_answers`.

**Symptoms.** `CHECK (a = (b IS NULL))` admitted invalid rows. A unique index on `COALESCE(d, TIMESTAMP '...')` admitted duplicates. A default of
250 additions made its table unwritable and broke `information_schema.columns` for everyone. `YEAR DEFAULT '0000'` stored 2000.

**Cause.** Descriptors held the `String()` of a bound expression, which the engine writes for messages: without parentheses around `IS NULL`, and
with one pair for each operator, of which the parser accepts 200. `CREATE INDEX` skipped the rewrite that keeps a literal's type. The engine converted
literal defaults by its own rules. Writes bound the stored text under the session's collation.

**Fix.** `sqlparse.Printer` prints all three kinds of expression from the syntax tree. `scalar.formatDefinition` binds the tree and the printed text, and
returns 1235 unless they are the same expression. The engine no longer sees defaults or checks in `CREATE TABLE`, and parses none in `SHOW`. A literal
default is converted by a strict assignment and stored as the resulting value. Writes bind stored text under the default settings.

**Not done.** Reading stored text through `sqlparse.Parse` would let any later rewrite change an existing index, so the printer instead emits only syntax that
needs no rewrite. An old `(a = b IS NULL)` could be repaired, because the old printer enclosed every other operator. But the table's rows satisfy the
misread constraint, so updates of them and the restore of a dump would then fail. It keeps the meaning that it was enforced with.

**Tests.** `testdata/stored_expressions.sql` of `TestGateway`; `TestStoredDefinitions`; `TestDump`.

**Cost.** No format change. DDL binds each expression a few more times. `SHOW CREATE TABLE` prints a new expression as it was written, and a literal default as its
stored value. A default that a strict `INSERT` would reject, such as `INT DEFAULT ''`, is now error 1067, as in MySQL.
