# A dump omitted an index that was rebuilt meanwhile

**Found by** the independent model tester of the operator's tools: `dump_omits_rebuilt_index`, a regression of [an earlier fix](dump-does-not-restore.md).

**Symptom.** A unique index was replaced while a dump read another table. The dump had neither index, and its restore admitted duplicates.

**Cause.** `SHOW CREATE TABLE` takes the current descriptor, which lacked the old index, and omits indexes that are newer than the snapshot.

**Fix.** The descriptor records when an index last ceased to be public. If that is after the snapshot, a newer index is printed, unless it is unique or has an expression. The rows of the snapshot may violate those,
so the statement fails with 1412, as a read after DDL does in MySQL. Letting an index inherit the age of an equal one was rejected: the usual reason for a rebuild is that the old one admitted duplicates.

**Test.** `TestGateway/replaced_indexes`. **Cost.** Such a dump must be repeated.
