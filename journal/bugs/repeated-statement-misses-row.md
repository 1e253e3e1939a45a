# A repeated statement missed a committed row

- **Found by** an independent model tester: `statement_after_savepoint_misses_committed_row` and `retried_statement_misses_committed_row`.
- **Symptom.** After `ROLLBACK TO` or error 1062, the same `UPDATE` or `DELETE` skipped a row that had been committed meanwhile.
- **Cause.** A statement that repeats a condition [reuses its timestamp](../latest-reads.md), and a failed or undone one had set that too.
- **Fix.** Only a statement that succeeds does, and every rollback to a savepoint clears it. One that precedes all use of tables also drops the records, as InnoDB releases its locks.
- **Not done.** The records of a failed statement stay, because its error depends on them. That can cost a 1213 where InnoDB's scan would have ended earlier.
- **Test.** The scripts and `TestSerialOrder`.
