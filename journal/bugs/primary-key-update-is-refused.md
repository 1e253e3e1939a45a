# An `UPDATE` of the primary key was refused for its cascades

**Found by** an independent model tester: `primary_key_update_is_refused`.

**Symptom.** `SET id = id + 1000 WHERE id IN (...)` was error 1235, although all plans of MySQL have one result.

**Cause.** MySQL buffers the matches if it changes the primary key. [The replay](delete-with-exists-ignores-cascade.md) assumed that only for `ORDER BY`.

**Fix.** An assignment to a column of that key counts as a sort.
With a subquery in `SET`, the replay at first still evaluated `WHERE` with the cascades, as `TestWritesBesideOwnCascades` then found. After a sort, only the assignments see them.

**Tests.** The script, `testdata/cascaded_reads.sql` of `TestGateway`, and that test. It had missed the bug because its oracle also evaluated `WHERE` between the writes.
