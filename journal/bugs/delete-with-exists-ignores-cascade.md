# A `DELETE` with `EXISTS` ignores its own cascade (open)

- **Found by** an independent model tester, in 4 of 2,340 random `DELETE` statements whose data cascades across parents.
- **Symptom.** With a plain `EXISTS` conjunct, MySQL 8.4 appears to see the statement's earlier cascades. In three of the four, rangefill deleted a row that MySQL kept.
- **Cause.** Not traced. [The guard for subqueries](subquery-misses-cascade.md) did not reject these statements. There is no script yet, and no fix was attempted.
