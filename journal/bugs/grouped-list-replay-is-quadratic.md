# The replay of a grouped list took quadratic time

**Found by** an independent model tester: `grouped_list_replay_is_quadratic`.

**Symptom.** Deleting 15,000 rows by `IN (SELECT ... GROUP BY ...)` was unfinished after 30 s. It now takes 4 s.

**Cause.** [The replay](delete-with-exists-ignores-cascade.md) aggregated the whole group for each row of the target.

**Fix.** After about 1,000 such runs or 1,000,000 rows, it starts again and evaluates the list once.

**Cost.** A larger statement has the result of MySQL's materialization, even if another of its plans has another.

**Tests.** The script.
