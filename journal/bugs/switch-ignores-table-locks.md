# A table switched under `LOCK TABLES`

Found by an independent model tester: `table_change_switches_under_table_lock` and `alter_switches_under_table_lock`.

**Symptom.** The job of an `ALTER TABLE` moved a column while another session held a lock. A default dump and a positional `INSERT` exchanged two columns.

**Cause.** Only `PublishTable` checked locks, and only for a rename or an offline version.

**Fix.** `addVersions`, through which every version passes, rejects a new name, definition or offline state under another session's lock. The job waits before its switch.
A rename of a table or a column also waits for the locks on the related tables. [The design](../publication-checks.md) has the safety argument.

**A deadlock that the fix would have added.** A restore runs `ALTER TABLE ... DISABLE KEYS` under its lock, which waited for the job that now waits for the lock.
That clause no longer waits, and any other change by the holder is error 1213. The same cycle already existed with an import.

**Cost.** Overlapping `READ` locks delay a switch for as long as they last.

**Tests.** The scripts, `testdata/locked_definitions.sql`, `TestSwitchRespectsTableLocks` and `TestOperationPairs`.
