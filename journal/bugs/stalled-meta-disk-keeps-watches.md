# A meta node with a stalled disk kept its watches

Found by the independent model tester of histories under faults: `stalled_meta_disk_keeps_watches`.

**Symptom.** In a third of the stalls of the meta leader's file system, `CREATE INDEX` hung until the stall ended.

**Cause.** The member only cancelled the context of its streams. etcd's handler then waited for a lock that the stalled write held, so the watches stayed open and silent.

**Fix.** The interceptor ends the stream without waiting for the handler.

**Cost.** One more goroutine per stream.

**Test.** `TestStallEndsStreamWhoseHandlerIsBlocked`.
