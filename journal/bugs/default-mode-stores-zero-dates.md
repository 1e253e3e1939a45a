# The default mode stored zero dates

**Problem.** The default `sql_mode` lacked `NO_ZERO_DATE`, so `0000-00-00` was stored where MySQL fails with 1292.

**Adding the mode alone failed.** About 90 statements on tables with stored zero dates, run on both systems under MySQL's default, showed:

| Statement | With the mode alone | Now, as in MySQL 8.4.2 |
|---|---|---|
| `WHERE d = 0`, `d > 0`, `d = ?`, `DATE(datetime_column)` | An error, so the rows could not be found | Answered |
| An `UPDATE` of another column under `CHECK (d <> '0000-00-00' OR ...)` | 1292: the constraint was bound under fixed settings, but evaluated under the session's | Succeeds |
| Copying a zero date from another column; `DATE '0000-00-00'`; a new zero default | Accepted | 1292, 1525 and 1067. `SET d = d` succeeds. |
| Storing `'2020-00-01'` | 1235 | 1292, or a zero date under `IGNORE` |
| `SET sql_mode = DEFAULT` | The engine's three modes. `collation_connection` likewise became binary. | The global value |

Table definitions keep the former mode, because index entries depend on it. `DATE(MIN(d))` and a comparison with a subquery's zero date are NULL in MySQL, and error 1235 here.

**Not copied.** MySQL refuses `CREATE INDEX`, `ALTER TABLE` and `CREATE TABLE ... LIKE` on a table with a zero default, and every `INSERT` that uses the default.
There is no `SET GLOBAL sql_mode` here, so an upgrade would have stopped programs that never name a zero date.

A dump sets its own mode, and `import` has never read zero dates, so neither changes.

**Tests.** `TestGateway/zero_dates`, `TestDump/round_trip`.
