# The parser dropped or misread parts of statements

**Found by** the independent model testers of SQL answers and of third-party assumptions: `at_sign_column_read_as_variable`, `dropped_syntax`, `empty_like_pattern_is_dropped`,
`delete_without_from_is_accepted`, `insert_column_qualifier_is_dropped`, `unique_beside_primary_key_is_dropped`, `number_with_alias_is_read_as_column`
(together `parser_drops_or_accepts_syntax`), and `numeric_sql_mode` of `small_wrong_answers`.

**Symptoms.** ``DELETE ... WHERE `@timestamp` IS NULL`` deleted every row. Keys, key names, collations, literal types and patterns were ignored without an error.

**Cause.** The engine's parser returns the same tree for statements that MySQL distinguishes. The engine also passes a constant `sql_mode` as a bit mask, in which
`CheckSetting` looked for names. So even `SET sql_mode = 'NO_BACKSLASH_ESCAPES'` was accepted, and had no effect.

**Fix.** `sqlparse` rewrites or rejects each token sequence, and marks quoted names that start with `@`. The tree has no positions, so a statement with both the variable
and the unqualified column of one name is error 1235. Rejecting such columns would have left existing tables unusable. `sql_mode` is checked after the engine has named its modes.

**Test.** `testdata/dropped_syntax.sql` of `TestGateway`.

**Cost.** A client that sets one of the modes that the documents list as rejected now gets that error.
