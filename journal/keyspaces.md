# Each table and index is a keyspace with its own ranges

## Problem

In one global key space, a new index starts inside some existing range. Giving it 3,600 ranges means
3,600 splits and about three snapshots each to scatter them, before the first entry is written.
Dropping it means range deletions and merges. Seals and the garbage-collection hold need a map from
index id to state in every range.

## Decision

A key starts with a keyspace id, and a range never spans two keyspaces. This was chosen by argument
before any code existed; the global key space was not built.

- Meta creates a keyspace's ranges already split and placed, in one batch per store. No Raft
  proposal, split or snapshot is involved.
- The keyspace's etcd record is attached to its creator's lease until a catalog transaction adopts
  it. A crashed planner or bulk loader therefore leaves nothing behind, with no cleanup job.
- Dropping is deleting that record; stores then destroy whole replicas.
- The seal is one bit per range, and "not sealed" is the garbage-collection hold.
- A bulk load fills a new keyspace and swaps the id in the table descriptor, which makes it atomic.

## Cost

Every table and index has at least one Raft group. Idle groups cost only memory, so this matters
only beyond hundreds of thousands of tables.
