# A meta leader that could not reach the stores created no ranges

Found by the independent model tester of histories under faults: `meta_leader_cut_from_stores_blocks_ddl`.

**Symptom.** `CREATE TABLE`, `CREATE INDEX` and `TRUNCATE` hung while the leader could open no connection to any store. The status showed no problem.

**Cause.** The heartbeats still arrived, and a connection to a store was [relayed](../partial-partitions.md) only through other stores.

**Fix.** A meta node relays such a connection through the other meta nodes and one store.

**Cost.** None on a healthy connection.

**Test.** `TestMetaNodeReachesStoreThroughOtherMetaNodes`.
