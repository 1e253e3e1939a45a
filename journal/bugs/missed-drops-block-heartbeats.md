# A store that had missed many drops got no answer to its heartbeats

**Found by** the independent model tester of histories. After 1,500 keyspaces were dropped in its absence, a store never became ready. With one more store dead, DDL hung although every quorum was present.

**Cause.** A regression of the tombstones that protect keyspaces from a damaged meta: each dropped keyspace took three serial etcd reads within the heartbeat's timeout of 1.5 s.
No result was kept, so every attempt started again.

**Fix.** The leader remembers dropped keyspaces and reads 64 at a time, which also shortens its start and the application of range reports. A heartbeat returns what it has found after 300 ms.

**Rejected.** Listing all tombstones takes one request, but there is one for every keyspace that was ever created.

**Cost.** One map entry per dropped keyspace for a leader's term.

**Test.** `TestHeartbeatsAreAnsweredAfterManyMissedDrops`. The tester's script shows no failed heartbeat.
