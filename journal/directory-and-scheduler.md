# The directory and the scheduler at 400,000 ranges

Figures are from `go test -bench . ./internal/meta/...`, pinned to 2 cores of a 32-core AMD EPYC host
with a load average of 70 to 100 from other work. `BenchmarkLargeCluster` runs three meta nodes and 300
fake stores in one process, so it measures meta and not the stores' disks.

## Refilling the directory after a failover

A new leader receives 1.2 million reports, in pages of 1,000 from 300 stores at once.

**First version:** each heartbeat applied its page and released the lock after every report, so that
lookups would not wait. The directory never filled: after about 40 s the benchmark gave up. The 300 pages
advanced in step, all exceeded the client's 1.5 s timeout together, and were sent again. Stores whose
heartbeats were stuck were reported dead. Small clusters never show this.

**Now:** large pages go through one queue and are applied one at a time. A heartbeat waits at most
0.5 s for its page and then succeeds anyway, so no work is repeated. Small batches, which are route
changes, bypass the queue. In the same change, two thirds of the reports are dismissed by a map from
range id, and the tree compares a 16-byte key prefix that it stores inline; the tree search had been 23%
of the profile. I did not measure the three parts separately.

| Step (three runs) | Time |
|---|---|
| Refill after a failover | 5.1 to 5.7 s |
| Create a keyspace of 400,000 ranges | 5.4 to 8.7 s |
| Create a keyspace of 1 range | 8 to 17 ms |
| List 400,000 ranges | 0.8 to 1.1 s |

## Planning

The scheduler plans over a copy-on-write snapshot of the whole directory instead of maintaining work
queues: the planner is then a pure function that a property test can run to a fixed point. A pass over
400,000 ranges took 0.86 s, and 0.46 s after stores moved from a map to a slice and zones were interned.
The next pass starts after 20 times that, and only if something changed. The cost is that a cluster of
this size reacts in about 10 s, not 0.5 s.

A balancing step must lower the variance within the range's keyspace, or leave it and lower the variance
of the totals. That order is well-founded, so balancing cannot oscillate.

## When a store is lost

A lost store erases its disk when it returns. With a plain 5-minute timeout, a power failure of all
stores, with meta still running, would therefore destroy every replica. A store is declared lost only if
the directory has no holes and each of its ranges has a quorum on live stores. `cluster remove-node`
makes the same check against the stores that are not lost.

## Bug found

A leader that was resumed after a pause reported every store as dead before it noticed that it had been
replaced. The liveness check now ignores silence during a gap in its own ticks.

The rule for lost stores was replaced in [last-copy](last-copy.md), the refill in [meta-failover](meta-failover.md), and the full passes in [thousand-stores](thousand-stores.md).
