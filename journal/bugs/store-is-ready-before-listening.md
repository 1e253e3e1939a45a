# A store was ready before it accepted connections

**Found by** a full test run on a busy machine. `TestStoreKeepsItsFilesIfPebbleLosesItsManifest` ran `range check` right after
`cluster restart-node` had succeeded, and the store refused the connection. It recurred in 1 of the first 8 repetitions.

**Wrong guesses.** The store's log ended with "ready" and had no error, which suggested a kill by another process, or a
connection error that gRPC had cached. But `range check` is a new process, and has no such cache.

**Cause.** One task allocates the memtables and then opens the port. Another reports readiness after the first heartbeat,
once no replica is recovering. After a restart with a proof, no replica recovers, so nothing ordered the two. A script that
waits for `/health` could then stop the next store while this one did not yet serve.

**Fix.** `processHost.MarkReady` takes effect only once the port is open. A start takes longer by at most the allocation.

**Test.** `TestReadyStoreAcceptsConnections` delays the opening by 3 s. Without the fix, its connection is refused.
