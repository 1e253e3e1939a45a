# A `DELETE` counted one reference to a common table twice

**Found by** an independent model tester: `delete_counts_common_table_twice`.

**Symptom.** On a table that references itself with `SET NULL`, a common table with `EXCEPT` or `RAND()` was error 1235 for "several references".

**Cause.** [The guard against a statement's own cascades](cascade-changes-other-rows.md) binds `WHERE` a second time, with the same definitions.

**Fix.** That binding has its own definitions.

**Test.** The script.
