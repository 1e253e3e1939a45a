# Ordinary statements that took quadratic time

The independent testers of limits and of answers found the first three, and the differential fuzzer the last. `TestQueryCostIsBounded` counts evaluations
and reads of etcd for each.

| Reproduction | How it showed | Cause | Fix |
|---|---|---|---|
| `information_schema_quadratic` | No result in 30 s for 2,000 tables in 1,000 databases | All tables were read and decoded for each database. | One listing for each statement |
| `quadratic_all_and_row_list` | `> ALL (SELECT ...)` on 100,000 rows exceeded 15 s | Each row was compared with each value. | Only the least value, the greatest and one NULL are kept. That also decides `= ALL` and `<> ANY`. |
| The same | So did `(a, b) IN (...)` with 10,000 rows | The list was a tree of `OR`. | Each column of constants is sorted once. A row is compared with the listed rows that its most selective column admits. |
| Seed 3364045 | A join of three tables under `x < NULL XOR ...` ran for over 10 minutes | The condition was evaluated last. | A conjunct that a NULL literal makes NULL adds a constant false one. |

A hash table of whole rows was rejected: a NULL on either side needs a search by the other columns, to tell NULL from false.

`information_schema` still reads the sizes and counters of all visible tables, whatever the condition; that is linear. A list whose elements are not all
constants is still compared row by row.
