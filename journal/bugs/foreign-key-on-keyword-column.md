# Hundreds of unreserved words failed as names

**Found by** an independent model tester: `foreign_key_on_keyword_column_is_refused`. A generated test then showed the extent.

**Symptom.** `FOREIGN KEY (position)` was error 1064. So were over 70 words as a column, such as `plan`, `copy` and `shared`, and 378 as a database or a savepoint. MySQL 8.4 accepts them. Dumps quote all names.

**Cause.** The parser has more keywords than MySQL, and each of its rules for a name accepts another subset.

**Fix.** After a syntax error, the word at the error, or one of the two before it, is quoted if MySQL does not reserve it and the parser then gets further. A statement that parsed before is unchanged.

**Rejected.** Quoting every occurrence of the word at once breaks `comment INT COMMENT 'x'`. A list of positions would repeat the grammar.

**Cost.** Such a statement is parsed once more for each such name, up to 8 times and then up to 32 MiB of text in all. Beyond that it is still error 1064.

**Tests.** `TestKeywordsParseAsNames` puts each unreserved keyword of MySQL and of the parser into about 100 statements, and requires the tree of the quoted name wherever MySQL has no syntax error.
Also the script, and `testdata/keyword_names.sql` of `TestGateway`.
