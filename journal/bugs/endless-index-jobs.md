# Index jobs that were retried without end, or outlived their cancellation

Found by the independent tester of limits.

## A large table definition

`large_descriptor_blocks_index_jobs`: with a definition of 4 to 8 MiB, `CREATE INDEX` and `DROP INDEX` never returned.

**Cause.** One etcd transaction holds the definition and the job's copy of it, or of the index's comment. The owner took the refusal of that transaction for transient.

**Fix.** A refused transaction rolls the build back with error 1235, and repeated invalid requests to a store do too. A job that rolls back or drops an
index omits the copies, so it fits. A limit on definitions was proposed, but would not help the tables that exist.
`TestLargeDefinitionEndsABuildAndAllowsADrop` shows it.

## A slow expression

`cancelled_build_keeps_worker_slots`: cancelled builds kept every slot, so no other build ran.

**Cause.** Index expressions were evaluated under a context that never ends.

**Fix.** Scans, samples and `index verify` evaluate them under their own contexts (`TestSlowExpressionEndsWithItsContext`). So do writes, which `KILL QUERY`
could not end either (`TestKillEndsASlowIndexExpression`). A write ignores an old entry that cannot be computed, so it must tell a cancellation from such an error.
