# `GROUP BY` preferred a column of `USING` to an alias

**Found by** an independent model tester, with random queries: `group_by_alias_of_using_column`. 23a1ea9f has it too.

**Symptom.** `SELECT DATE_FORMAT(day, '%Y-%m') AS day, SUM(hits) FROM visits JOIN sales USING (day) GROUP BY day` returned one row for each day, and MySQL one for each month.

**Cause.** A name in `GROUP BY` prefers a table's column unless that is ambiguous. `findKeyItem` counted the two columns of `USING` or `NATURAL` as one, and MySQL counts both.

**Fix.** `hasUniqueColumn` counts the columns of all tables, and so does the qualifier of views.

**Test.** The script.
