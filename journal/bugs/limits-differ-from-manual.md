# Limits differed from the manual

Found by `TestDocumentedLimits`, which is also the test.

| Statement | Symptom | Fix |
|---|---|---|
| A table name of 640 characters | 1105, from the engine's own check | 1059 |
| 25,000 sort keys | 1436, although lists do not count: every comma after `FROM` counted as a join. | `GROUP BY` and `ORDER BY` end the table list. |
| 200 nested parentheses | A syntax error, from a limit in the parser that has no setting | 1436. The manual states it. |

The manual also lacked the 61 tables of a join, and gave 65,535 columns for a select list, where a whole statement has 65,534.

`TestTransactionSizeLimit` has the limit of a transaction, `TestCursorsShareTheFileLimit` that of cursor files at 4 MiB instead of 16 GiB, and `internal/jobs/limits_test.go` those of index builds. The first test's packet exceeds the limit by 1 MiB; one of 640 MiB gave 1153 in a single run.

The limit of cursor files ran once at its real value, on a gateway with the default settings, and showed no bug. The gateway's peak resident memory was 173 MiB.

| Cursor with rows of 1 MiB | Result |
|---|---|
| 16,380 rows, or 17,175,592,980 bytes | Opened in 83 s. All rows arrived in order, with the expected length and three sampled bytes. The last fetch freed the file. |
| 64 rows on another connection meanwhile | 1114 at once |
| 163,840 rows, ten times the limit | 1114 after 80 s. No file remained, and the next cursor opened. |
