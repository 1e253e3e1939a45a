# Regressions of the fixes for `RAND(seed)`, regular expressions, `ROUND` and large rows

**Found by** an independent model tester who read those fixes. The third row comes from 5,000 generated calls of `REGEXP_REPLACE`, compared with MySQL 8.4.

| Symptom | Cause | Fix |
|---|---|---|
| `RAND(seed)` selected other rows in a join and through a derived table. | MySQL merges the table and draws a number for each reference. In a join the order is that of its plan. | Error 1235. A derived table with a `LIMIT` works. |
| `REGEXP_REPLACE('abc', '(.*)', '[$1]')` was an internal error. | An inserted empty match had no offsets for its groups. | It has them. |
| `$1` of `(,?)*b` was `,`, and is empty in MySQL. | ICU captures a last, empty iteration. | Error 1235, except in a table definition, whose stored values depend on RE2. |
| `([^,]*(,\|$)){2}` was rejected. | The check for empty iterations covered every repetition. ICU ends only one without a maximum. | Only those are rejected. `(^\|,)+b` is one. |
| `ROUND(CAST(n / d AS DECIMAL(10,2)), 4)` was rejected in a definition. | The check found a division at any depth. | It stops at a cast or another rounding. |
| `ADD COLUMN ... DEFAULT (ROUND(n / d, 6))` gave existing rows more digits than new ones. | The job evaluates it as a table definition. | Error 1235. |

Later entries replace the fixes of [`RAND(seed)`](seeded-random-crosses-derived-table.md) and of [the default](added-default-differs-for-existing-rows.md).

**Tests.** `application_forms` and `view_quotients` of `TestGateway`.

## Open

