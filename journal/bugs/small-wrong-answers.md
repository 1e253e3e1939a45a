# Seven small results differed from MySQL

Found by the independent model testers of clients (`small_wrong_answers`) and of the operator's tools (`row_limit_variable_reads_zero`).

| Symptom | Cause | Fix |
|---|---|---|
| `CAST(AVG(n) AS SIGNED)` of 2 and 3 was 3, not 2 | MySQL converts an average through a `DOUBLE` | The planner does so too |
| `CHAR(228 USING utf16)` was NULL | One byte is no code unit | Zeros complete it |
| A `YEAR` of 0 was sent as `0` | `FormatResult` had no case for it | Four digits |
| `datetime_precision` of a `TIME` was NULL | The engine knows no such precision | It is filled in |
| `column_key` was `MUL` for a unique column, and also for a primary key, in a second index | The engine lets the last index decide, for all its columns | It is computed again |
| `SHOW WARNINGS` listed the newest first | The engine reverses them | Reversed again |
| Two of four forms reported the row limit as 0 | They read the variable's default | They read the stored value |

A mistake: `TestMatrix` then failed for `YEAR`, and regenerating it rejected most assignments to that type, because the test's
driver reads MySQL's `0000` as 0. That was committed unread and undone in the next commit; the test now reads both sides alike.

The independent model tester of these fixes found that `AS UNSIGNED` went through a `DOUBLE` too, unlike in MySQL
(`unsigned_cast_of_average_loses_digits`), and that `CHAR` padded only its first argument (`char_using_utf16_joins_arguments`).
Both are fixed. `computed_zero_year_is_padded` is open: MySQL pads only a column, and sends `0` for `MIN` or `COALESCE` of it.
The padding stays, because a plain column is the common case.

**Tests:** `TestGateway/reported_values`, `TestGateway/zero_year_text`, `TestEveryFormReportsTheRowLimit`.

**Cost:** none. Other integer uses of an `AVG`, such as a function's count argument, still round half up.
