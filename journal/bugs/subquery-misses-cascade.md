# A subquery missed the cascades of its own statement

**Found by** an independent model tester: `subquery_misses_cascade_in_child`.

**Symptom.** `DELETE FROM users WHERE (SELECT COUNT(*) FROM follows WHERE follower = users.id) = 1` deleted other rows than MySQL if `follows` also cascaded through a second column. So did `UPDATE` and `REPLACE`.

**Cause.** A statement does not read its own writes. MySQL evaluates a correlated subquery after the cascades of the earlier rows. The earlier guard covered only the statement's own table.

**Fix.** `cascadeWatcher` sees each cascade with its chain of foreign keys, and fails the statement with 1235 if it changes what a correlated subquery, or a `REPLACE` or an upsert of several rows, reads.
An error for every such table would have rejected `WHERE (SELECT COUNT(*) FROM posts WHERE author = users.id) < 3`, which is common and has one answer. So these pass:
a subquery that joins along the same keys, a change of columns that it does not read, and a statement of one row. So does a conjunct with `EXISTS` or `IN`, for which MySQL has plans that read all rows first.

**Rejected.** Reading the cascades, as MySQL does. Every reader and the validation of reads assume that a statement has one view.

**Cost.** The check is by table and key, so it also rejects a statement for which the cascade happens to change no later result.

**Tests.** The script, and `testdata/cascaded_reads.sql` of `TestGateway`.
