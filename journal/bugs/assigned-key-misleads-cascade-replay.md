# An assigned primary key misled the replay of cascades

**Found by** an independent model tester: `assigned_key_misleads_cascade_replay`.

**Symptom.** With `ON UPDATE CASCADE`, `SET id = id - 100, n = (SELECT COUNT(*) FROM children WHERE parent_id < parents.id)` stored other counts than MySQL. With `id + 1000`, a harmless subquery got error 1235.

**Cause.** The replay found the position of the target's row from the row itself, in which the earlier assignment had already changed the key. A lower key saw no cascade, and a higher one all.

**Fix.** The replay keeps the position from before the assignments (`assignedPosition`).

**Tests.** The script, and `testdata/cascaded_reads.sql` of `TestGateway`.
