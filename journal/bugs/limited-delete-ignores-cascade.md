# `DELETE ... LIMIT` with a grouped list ignored its own cascade

**Found by** an independent model tester: `limited_delete_ignores_cascade`. 23a1ea9f has it too.

**Symptom.** With `IN (SELECT MAX(...) ... GROUP BY ...) LIMIT 100`, a `DELETE` removed a row that MySQL keeps, if the cascade of an earlier row had changed the list. With a grouped `NOT IN`, it kept a row that MySQL removes.

**Cause.** `expandReplayedList` treats each list that it cannot expand as materialized. With `ORDER BY` or `LIMIT`, MySQL evaluates the list for each row.

**Fix.** In such a statement, the replay runs a list with groups, an outer join or a subquery again after each matched row (`bindList`). Another result is error 1235.
If those runs would read over 250,000 rows, a grouped list is checked only in its state after all cascades. A removal of duplicates by `NOT IN (SELECT MAX(...))` passes both checks.

**Wrong guesses.** That MySQL repeats every list: it reads the `MIN` or `MAX` of a key once, so `NOT IN (SELECT MAX(key) ...)` got a needless error.
That the budget covered each plan: a list that became a semi join took 19 s for 30,000 rows, so a repeated list is never converted.

**Cost.** With 30,000 rows, such a statement took up to 0.4 s more. Beyond the budget, [harmless statements got the error](batched-delete-of-group-keys-is-rejected.md) at first.

**Open**, as `large_delete_ignores_cascade`. Beyond the budget, `IN` of a key of `GROUP BY`, and a list without groups that has an outer join or a subquery, are read first.
A row's own cascade removes it from those, so the final state would reject every ordinary purge. A list that returns to its first state also passes unnoticed there.
With `INTERSECT` or `EXCEPT`, MySQL's result matched neither reading first nor reading for each row, and those lists are unchanged.

**Tests.** The script, and `testdata/cascaded_reads.sql` of `TestGateway`.

An independent model tester reproduced a match that a cascade adds to a large `MAX` list with `HAVING` (`delete_of_group_maximum_misses_added_match`). 23a1ea9f deletes the same wrong row; ecf02864 rejected it, with the harmless statements that 33ce5836 accepts again.

**Later.** [One rule](../plan-dependent-answers.md) has closed what this entry leaves open.
