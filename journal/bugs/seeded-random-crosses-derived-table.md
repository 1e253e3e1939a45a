# `RAND(seed)` selected other rows across a derived table, and made a view unreadable

**Found by** an independent model tester: `seeded_random_ignores_outer_condition` and `seeded_view_fails_dump`. Both come from [an earlier fix](regressions-of-accepted-forms.md), in no release.

**Symptom.** `SELECT id FROM active WHERE RAND(3) < 0.5` on a view with a condition returned other rows than MySQL. A view with `RAND(3)` was created, but every read of it failed, and so did the dump.

**Cause.** The check looked only at the derived table, and rejected each that MySQL merges. What matters is the enclosing query: MySQL evaluates its conditions first, if it merges the table or pushes them into it.

**Fix.** The enclosing query checks its tables. It is error 1235 if a seeded condition meets another condition or a join in that way, or if it does more with a seeded column than return it once. `SELECT *` of such a view works.
Three forms that the tester saw differ once are rejected too: a seeded condition in `IN (SELECT ...)`, and a seeded `ORDER BY` after `DISTINCT` or over a merged table with an order.

**Tests.** The scripts, and `testdata/application_forms.sql` of `TestGateway`.
