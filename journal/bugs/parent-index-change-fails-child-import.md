# A parent's index drop rolled back a child's import

Found by an independent model tester: `parent_index_change_fails_child_import`. 23a1ea9f has it too.

**Symptom.** Dropping a redundant unique key of the parent failed the import, or `ADD FOREIGN KEY`, with "table d.child was dropped". No data was lost.

**Cause.** The validator kept the parent's old index, and the job took that keyspace's deletion for the child's.

**Fix.** That error of a parent's lookup is transient. The job repeats its step or checkpoint with a new validator, which finds the remaining key, or reports a missing parent. It also covers a rewrite of the parent.
