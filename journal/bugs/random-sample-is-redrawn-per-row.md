# A random sample in a subquery was drawn again for each row

**Found by** the independent model tester of applications. `DELETE FROM t WHERE id IN (SELECT id FROM (SELECT id FROM t ORDER BY RAND() LIMIT 5) x)` removed 3 to 10 rows, and the same form with `=` and `LIMIT 1` updated 0 to 4. 3bddb47 does the same.

**Cause.** Any volatile call made its enclosing subqueries run for each outer row, and an uncorrelated subquery did not cache its derived tables.

**Fix.** The calls in an uncorrelated derived or common table that MySQL materializes no longer count for the subquery. If the subquery runs again for another reason, the rows of that table are cached.

**Wrong guesses.** Caching every derived table would be wrong: MySQL evaluates a merged one for each row, as it does `id = (SELECT id FROM t ORDER BY RAND() LIMIT 1)`.
`COUNT(DISTINCT (SELECT UUID() ...))` is 1 in MySQL, which suggested that `UUID` runs once. Only that aggregate takes it for a constant.

**Test.** `TestGateway/random_samples`, whose results were checked on MySQL 8.4.2.

**Cost.** The rows of such a table are held in the statement's memory.
