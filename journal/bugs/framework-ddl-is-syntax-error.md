# Definitions of Rails and Knex were syntax errors

**Found by** an independent model tester: `framework_ddl_is_syntax_error`. 23a1ea9f has it too.

**Symptom.** `INDEX i USING btree (n)` in `CREATE TABLE`, `PRIMARY KEY USING BTREE (id)`, two `CHECK` clauses on one column and `BLOB(n)` were 1064.

**Cause.** The grammar lacks them.

**Fix.** After a syntax error, `rewriteTableElements` moves `USING` behind the key parts and each `CHECK` behind its column, and replaces `BLOB(n)` with
the smallest type that holds n bytes. The constraints keep their order, and so their generated names. A statement that parsed before is not edited.

**Wrong guess.** That `BLOB(0)` is a `BLOB`. MySQL 8.4 makes it a `TINYBLOB`.

**Test.** `testdata/table_elements.sql` of `TestGateway`.
