# A waiting `DROP INDEX` acted on a renamed table

Found by the independent tester of schema changes: `waiting_drop_index_acts_on_renamed_table`.

**Symptom.** `DROP INDEX u ON t` waited for a worker while `t` was renamed and created again. The job then dropped the renamed table's index.

**Cause.** The job finds its table by id, and checked only the index's name.

**Fix.** Its first step also compares the table's name, and fails with error 1317 if it differs. `TestWaitingDropSparesARenamedTable` shows it.
