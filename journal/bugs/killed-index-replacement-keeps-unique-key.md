# A killed index replacement succeeded while the unique key still rejected rows

**Found by** an independent model tester of [the fix for killed statements](killed-alter-closes-connection.md). 23a1ea9f has it too.

**Symptom.** `ALTER TABLE ... DROP INDEX old_key, ADD INDEX new_key` returned OK at `KILL QUERY`, and an insert then got 1062 for `old_key` while an older writer stayed open.

**Cause.** A build that has succeeded refuses its cancellation, which the statement took for its own success. It ignored the job that drops the replaced index.

**Fix.** If a replaced index can reject a row, the statement waits for that job as a killed `DROP INDEX` does: for 10 s, and then it closes the connection, since an error or a success would both be false.

**Test.** `killed_index_replacement_keeps_unique_key`.
