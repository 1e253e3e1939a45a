# A view with `RAND(seed)` had other rows in a subquery

**Found by** an independent model tester: `seeded_view_in_subquery_selects_other_rows`.

**Symptom.** `id IN (SELECT id FROM sample)` returned two of MySQL's four rows. An `OFFSET`, a filtered `UNION` and a merged `ORDER BY` had other numbers too.

**Cause.** [The check](seeded-random-crosses-derived-table.md) did not look into the merged tables of a subquery.

**Fix.** These forms are error 1235. A `LIMIT` in the view avoids it.

**Tests.** The script, and `testdata/application_forms.sql` of `TestGateway`.
