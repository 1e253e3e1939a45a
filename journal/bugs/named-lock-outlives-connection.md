# A named lock outlived a connection that waited in `LOCK TABLES`

- **Found by** the independent model tester of transactions (`named_lock_outlives_connection`).
- **Symptom.** The lock was held 25 s after the disconnection, and a `GET_LOCK` by the table's holder got no 3058.
- **Cause.** The watchdog ignored the sockets of commands, and the wait-for graph had no edges to table locks.
- **Fix.** The watchdog checks every connection that waits for a lock. A session that holds locks adds its waits for table locks to the graph.
- **Tests.** `TestTableLocksExclude/disconnect` and `/deadlock`.
- **Cost.** A waiting `LOCK TABLES` has a lease of named locks, so 9 s without the meta nodes close its connection.
