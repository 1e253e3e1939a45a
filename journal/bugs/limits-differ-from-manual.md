# Limits differed from the manual

Found by `TestDocumentedLimits`, which is also the test.

| Statement | Symptom | Fix |
|---|---|---|
| A table name of 640 characters | 1105, from the engine's own check | 1059 |
| 25,000 sort keys | 1436, although lists do not count: every comma after `FROM` counted as a join. | `GROUP BY` and `ORDER BY` end the table list. |
| 200 nested parentheses | A syntax error, from a limit in the parser that has no setting | 1436. The manual states it. |

The manual also lacked the 61 tables of a join, and gave 65,535 columns for a select list, where a whole statement has 65,534.

`TestTransactionSizeLimit` has the limit of a transaction, `TestCursorsShareTheFileLimit` that of cursor files at 4 MiB instead of 16 GiB, and `internal/jobs/limits_test.go` those of index builds. The first test's packet exceeds the limit by 1 MiB; one of 640 MiB gave 1153 in a single run.
