# A retried etcd transaction applied twice

Found by the independent model tester of the assumptions about dependencies: `drop_database_applies_twice` and
`create_table_applies_twice`.

**Symptom.** A gateway lost packets to the meta leader for 4 s. A `DROP DATABASE` then also dropped a new database of the
same name. A `CREATE TABLE` applied again after a `RENAME TABLE`, which put version 1 back, without its unique index.

**Cause.** The catalog repeats a transaction until etcd answers, and the kernel may deliver an abandoned attempt later.
That is safe only if a condition stays false. "The name is absent" and "the database is empty" become true again.

**Fix.** Every catalog change falsifies one of its conditions for good.

- The transaction that frees a table's or a database's name rewrites one of 4,096 `name-releases/` keys, and the one that
  takes a name requires that key to be unchanged. This also stops the delayed attempt of a statement that failed with 1050.
- The adoption of a keyspace requires its record's modification revision.
- Every step of `DROP DATABASE` requires the database's creation revision. It also deletes the names that the bug left behind.

A leased request id per statement would also work, but costs two more etcd writes, and its expiry is another unknown outcome.

**The other transactions**, by reading:

| Transaction | A repeated or delayed attempt |
|---|---|
| `job pause`, `job resume`, the row limit | Read again after a lost response, and undid a later request. Fixed. |
| Removal of a node's record | Could delete a later registration. Now conditional. |
| Creation and cleanup of a keyspace's record | See [bug-keyspace-deleted-on-absence](keyspace-deleted-on-absence.md). |
| Accounts, counters, job creation, checkpoints, named locks, safe point, read times, the leader's writes | Compare and swap of a key that they rewrite |
| Schema leases | Each renewal has its own key, so it can only delay a schema change by one TTL. |
| Reader holds | Restores a lower timestamp, which only delays garbage collection. |
| Table locks, a bulk load's claim | Not retried, or bound to a lease that the caller revokes |
| Merge limits, worker heartbeats | Hints |

**Cost.** One etcd read per new name, and one write per table in `DROP DATABASE`. A statement that is cancelled during its
commit now reports an unknown outcome.

**Tests.** `internal/cluster/catalog/replay_test.go` delivers every transaction again after every later statement.
`TestRetriedRequestKeepsLaterRequest` covers the jobs.

The original `drop_database_applies_twice` recognizes its request by a length of 2,300 to 2,900 bytes, which the request has outgrown, so it injects no fault.
Its replacement in `test/knownbugs` has no upper bound, and also requires that the drop is still waiting when the new database exists. It fails on 3bddb47, and on later code once the check of the creation revision is removed.
