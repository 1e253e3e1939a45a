# A write with `SYSDATE()`, `UUID()` or a random sample was refused for a harmless cascade

**Found by** an independent model tester: `volatile_write_with_own_cascade_is_refused`.

**Symptom.** Such a statement was error 1235 although each cascade changed only the written row's children.

**Cause.** [The replay](delete-with-exists-ignores-cascade.md) cannot repeat a volatile call, and failed for each.

**Fix.** A replay in which no table sees a cascade is skipped. A volatile assignment is compared by its subqueries. `SYSDATE()` is a constant in a replay, and if that then differs from the statement, it is compared with a replay without cascades.

`TestWritesBesideOwnCascades` then found that a sample was still refused if any other table saw a cascade, such as a target with a key to itself. That is now decided for each conjunct.

**Unchanged.** `RAND()` in a condition that reads a changed table stays error 1235.

**Tests.** The script, and `testdata/cascaded_reads.sql` of `TestGateway`.
