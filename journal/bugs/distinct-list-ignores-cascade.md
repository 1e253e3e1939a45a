# A `DELETE` with `IN (SELECT DISTINCT ...)` ignored its own cascade

**Found by** an independent model tester: `distinct_list_ignores_cascade`.

**Symptom.** It deleted a row that MySQL keeps. So did a `UNION` with groups or a `WITH`, and `GROUP BY` of a position or an alias.

**Cause.** [The replay](delete-with-exists-ignores-cascade.md) took these lists for materialized ones.

**Fix.** It drops `DISTINCT`, expands the operands of a `UNION` recursively, and resolves those keys.
`TestWritesBesideOwnCascades` now generates these forms, and found the same difference for a grouped list under `OR`. That is expanded too, and the list as written decides between NULL and FALSE.

**Unchanged.** A grouped list of `NOT IN`, or in `SET`, is read first, as by MySQL's materialization. An exact expansion needs a search for NULL in each run, which the replay's budget does not count.

**Tests.** The script, and `testdata/cascaded_reads.sql` of `TestGateway`.
