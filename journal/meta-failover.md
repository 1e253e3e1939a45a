# A meta failover at 400,000 ranges

## Problem

A new leader started with an empty directory and needed 1.2 million reports to fill it. On 300 stores that took 28 s
under traffic, and every statement with an uncached route waited. Each waiting statement also repeated its own lookup.

## The directory

| Option | Assessment (only the last was built) |
|---|---|
| Keep it in etcd | Every election and size report becomes a replicated, synced write. |
| Stores report to all three meta nodes | Three times the heartbeats, and a restarted follower needs full reports again. |
| **Followers copy the leader's changes** | One request per follower every 200 ms. A full copy is 400,000 entries, not 1.2 million. |

The directory appends each new entry to a log and drops the replaced ones when they are half of it. Reports converge
in any order, so the log needs no removals, and a first copy is just the log from version 0.

The copy lags. A store therefore repeats, for a new leader, the reports of its last 10 s, and spreads its full report
over a minute. A follower whose copy is older than 10 s asks for full reports at once. Both times only affect how soon
a hint is repaired.

## A cold cache

A miss fetched the 32 following routes. That never finishes the job: a miss in the middle of a gap leaves its front
part, so the miss rate falls only with 1/time. Now a client has one point lookup in flight per keyspace, and the misses
that arrive meanwhile share the next. After 64 misses a gateway reads the whole keyspace from the followers, at up to
20,000 routes/s, and its misses fetch one route each. Forty gateways then take at most 800,000 routes/s for 20 s from
two nodes that serve no timestamps (projected). Stores and workers do not prefetch, since they would hold routes that
they never use.

## Measured

`test/scale/meta-failover.sh DIRECTORY 400000 2800`: 20 stores, 2 gateways, 2 million rows, SIGKILL of the leader.
The two versions alternated on one cluster directory. The 32-core host had a load average of 120 to 165 from other work.

| | 9e4b706 | 99f2c37 with 4ebc565 and 52f6051 |
|---|---|---|
| Directory complete (s) | 10.2, 10.0, 7.8 | 1.1, 1.4, 1.3 |
| Slowest statement (s) | 9.5, 9.5, 7.9 | 1.2, 1.6, 1.4 |

What remains is etcd's election. Shared lookups and the prefetch were not measured by themselves, and two gateways
are too few to show their effect.
