# Random derived tables in subqueries were evaluated at other times than in MySQL

**Found by** the independent model tester of the SQL fixes (`rare_forms_differ_from_mysql`), and a comparison of 1,452 statements with MySQL 8.4.2. Writes changed other numbers of rows.

| Derived table with `RAND` or `UUID` | Cause | Fix |
|---|---|---|
| Merged by MySQL, in a correlated subquery or a join | It was cached like any uncorrelated table. | `requiresReevaluation` disables that cache and lets conditions be pushed. |
| Merged, with an `ORDER BY RAND()` that MySQL discards | It was sorted again for each row. | Error 1235, which names `LIMIT` |
| Correlated, with `LIMIT`, in a join or an `IN` | It was drawn again for each joined row, so a sample of 3 matched 1 to 6. | It is cached for one run of its `cacheOwner`. |

**Wrong guess.** A cache keyed on the correlated values would give two outer rows with equal values one sample. MySQL draws one for each.

**Unchanged.** MySQL ignores `GROUP_CONCAT(... ORDER BY RAND())`, also without a subquery. Here it shuffles.

**Test.** `TestGateway/random_samples`.

**Cost.** A correlated sample is held in memory. A merged table is scanned for each outer row unless an index serves the condition.
