# An `UPDATE` with `IN` or `EXISTS` read the key that it had assigned

**Found by** an independent model tester: `update_with_subquery_reads_new_key` and `update_with_cascade_reads_new_key`. 23a1ea9f has it too.

**Symptom.** `SET id = id + 100, previous_id = id WHERE id IN (SELECT ...)` stored the new id. MySQL 8.4 stores the old one.

**Cause.** Without `ORDER BY` and `LIMIT`, MySQL runs an `UPDATE` with `IN` or `EXISTS` in its own block as one of a join. If it must buffer the rows, it computes all values from the old row.

**Fix.** An assignment that reads an earlier one's column is then error 1235 if the statement assigns the primary key, or if that column is in a key whose first column `WHERE` equates with a constant. A statement for one row of a unique key is exempt, as in MySQL.

**What failed.** The first version rejected every key whose first column `WHERE` read. An independent model tester showed that this broke `SET qty = qty - 1, total = qty * price WHERE qty > 0 AND id IN (...)`, which 23a1ea9f answers as MySQL does (`stock_update_with_subquery_is_rejected`).
Of that tester's 101 statements, the rule for secondary keys rejected 23 right answers and 16 wrong ones. Those with a range differ silently again, as in 23a1ea9f: MySQL read the old value for `qty > 5`, and the new one for `qty > 0`.

**Open**, as `update_with_subquery_reads_new_value`. MySQL also buffers if its join starts with the subquery's table, which depends on its statistics. Five of 103 compared statements differ so. It buffers too if it chooses to scan a range of the changed key.
By an independent reading, so it does for `k IN (2)`, `k <=> 2` and `k IS NULL`, which the check takes for no equality, and if another column than the key's is read again.
An error there would reject each ordinary `SET a = a + 1, b = a` beside a subquery, although this answer is that of MySQL's manual and of its other plan.

**Tests.** The scripts, and `testdata/cascaded_reads.sql` of `TestGateway`.

**Later.** [One rule](../plan-dependent-answers.md) has closed what this entry leaves open.
