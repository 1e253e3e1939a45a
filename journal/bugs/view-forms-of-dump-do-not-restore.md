# Index hints and `JSON_TABLE` of MySQL's dump were syntax errors

**Found by** independent model testers: `mysql_view_forms_do_not_restore`, and a lead on `USE INDEX FOR ORDER BY`.

**Symptom.** MySQL prints `IGNORE INDEX (a, b)` as two hints, and a character set for each string column of `JSON_TABLE`. Both were error 1064, and so was any hint with `FOR`.

**Cause.** The grammar has one plain hint for a table, and only a type for such a column.

**Fix.** `rewriteIndexHints` combines a table's hints into one. It omits those for `ORDER BY` and `GROUP BY`: as plain hints they would also take the index from the search. A column's collation passes the parser inside its path.

The first version lost the names of an omitted hint, and of `IGNORE` beside `USE` or `FORCE`, so an unknown index there was no error 1176 (an independent model tester's lead). They now pass the parser with a prefix, and `newTable` checks them.

**Cost.** A view does not store these names, since 23a1ea9f could not parse them. It stays valid if such an index is dropped.

**Tests.** The script, and `testdata/keyword_names.sql` of `TestGateway`.
