# A row that was only locked counts as changed

- **Found** during [the work on row origins](moved-row-check-infers-moves.md): `locked_row_counts_as_changed`. 23a1ea9f has it too.
- **Symptom.** A write after a plain read gets 1213 if another transaction has committed since, which had only locked the row. No answer is wrong.
- **Cause.** A committed lock is a version. A mutation has one `ConflictTimestamp` for all versions, and the plain read lowers it to the snapshot.
- **Not built.** The store would have to ignore locks between the snapshot and the write's own read. That changes the result of a replicated command, and so needs a version gate and a simulation scenario.
- **State.** Open.
