# A `DELETE` with cascades removed other rows than MySQL

Found by an independent model tester: `cascade_changes_other_rows`.

**Symptom.** In a table that references itself, `DELETE` removed a row whose match its own `SET NULL` had ended, and `LIMIT` counted a row that a cascade had removed.
With two actions on one column, the other one came first.

**Cause.** A statement does not read its own writes, whereas MySQL's scan does. The actions followed the creation order of the parent's keys, not InnoDB's, in which `NOT NULL` keys come first.

**Fix.** MySQL has two results: it sees the cascades in a scan, and not after a sort. A changed match is therefore error 1235.
`LIMIT` skips cascaded rows unless the plan sorts, because an error would fail ordinary deletions in batches. The actions use the order of the duplicate search.

**Later.** [The declared keys decide that](delete-limit-depends-on-plan.md), and not the plan.

**The first fix was wrong in both directions,** as an independent model tester showed (`delete_with_subquery_misses_cascaded_match`, `delete_of_root_row_is_refused`).
It skipped conjuncts with subqueries, and rejected rows that a `LIMIT` or a sort excludes. `WHERE` is now bound a second time for a table whose deletions can update it, and evaluated whole.

**Tests.** The scripts and `testdata/own_cascades.sql`.
