# Running at 400,000 ranges and 300 stores

The current figures and the hardware are in [docs/scale.md](../docs/scale.md). The single-host figures
below come from a shared machine at a load average of 50 to 170, so their CPU times are inflated.

## What broke

**Raft streams kept their messages.** With 20,000 replicas, a store's live heap was 286 MB, of which
about 120 MB were Raft messages that had been sent long before. gRPC buffers a client stream for a
transparent retry until the first response or 256 KiB of encoded data. A Raft stream never gets a
response, and the buffer holds the objects, which are several times their encoding. The cost is per
peer, so it would have been five times as much with 300 stores. The buffer is now off for that class,
and the entries are gone from the heap profile.

**Idle connections were probed.** Each was probed every 2 s: 17% of an idle store's CPU directly, plus
the server side, and quadratic in the store count. Raft connections are now probed only after an
unanswered write, and bulk connections only during a call. A peer that vanishes silently while its
connection is idle is now found by the next call, within the same 3.5 or 6 s.

**An "idle" cluster used 15 cores.** The first guess was elections after a restart. The counters showed
one read index round per election: garbage collection was sweeping all ranges for locks as fast as it
could, and then pausing for 800 s. It now spreads the same work over the interval, which left 2.1 to
3.0 cores. The price is a safe point that lags by up to twice the sweep's time. A dropped table still
gets an unpaced sweep. The better design asks each store which ranges have locks, and was not built:
an acknowledged lock may be in a log but not yet applied, which needs an argument of its own.

**Tiny ranges.** 200 million rows in 400,000 ranges built in 53.7 s, with 9.7 s of planning. Three
changes gave 27.6 and 23.2 s (planning 7.3 and 5.9 s): the paced sweep, not opening a range that is
expected to yield no sampled row, and scanning a range of at most 4,096 rows on its leader. Their
separate gains were not measured, and the host's load differed. What remains is one read index round
per range.

**One range collapsed under ascending inserts.** The workload's ids ascend, so 25,000 inserts/s went
to the last range. Its leader held 28,000 waiting goroutines. Clients resent after 1 s, lock
extensions added more, and all of it entered the log, because nothing tied proposals to the applied
index. Served writes fell from 25,000/s to 8,000/s, and to 1,300/s once the index had a hot range too.
Two minutes after the traffic ended, a store was still applying the backlog. That probably also
held the three ingest subtasks that were revoked after 30 s. A leader now refuses prewrites and lock extensions at 1,024 unapplied
commands, and commits at 2,048; clients then back off for up to 2 s. A refusal precedes the append, so
no guarantee depends on it. `TestLeaderRefusesWritesBeyondItsBacklog` covers it. It does not raise the
capacity of a range, and the integer run was not repeated with it.

**3 billion UUID rows did not fit.** Three stores shared each file system and each reported all of
its free space, so the plan was accepted. The job paused at the reserve after the scan, as designed,
and the run was abandoned. The space check does not detect shared file systems. Until then the
cluster served 49,000 writes/s before the index was maintained and 18,000 to 25,000 afterwards,
without the backlog limit.

**Hot rows limit the UUID run.** With the backlog limit and half the rows, writes fell in the same way,
to 15,000 to 20,000/s. A sampled gateway had seen no `OVERLOADED`, and 562 of its write sessions were
waiting in the per-key retry queues, with 113,000 conflicts for 78,000 commits. Commit groups form per
gateway, so 24 gateways abort each other. Routing a hot row's retries to one gateway, or queueing them
in the store, would address that; neither was built. In the same run the seal waited 43 s for a replica,
and the cause was not found then. [raft-scheduling.md](raft-scheduling.md) has a defect that explains it.

## Wrong guesses

- The UUID run's collapse was first attributed to a hot index range. The backlog limit changed nothing.
- The shuffle was expected to break first, with about 5,000 runs and 4,300 partitions. It only needed a
  combine of 21 s, because the runs exceeded the merge width of 4,096.
- Gateway and store CPU was expected to limit 50,000 writes/s. In the integer run the machines were under
  a third busy when the writes stalled; single ranges and single rows were the limit.
- 9,000 etcd reads/s looked like schema lease traffic. A goroutine dump showed clients that
  reconnected after a timeout and prepared their statements again.
- Idle CPU was expected to follow the replica count. 1,000 ranges cost 1.9 to 2.3 cores and 400,000
  cost 3.0; most of it is a fixed 25 to 30 millicores per process, which was not reduced.
