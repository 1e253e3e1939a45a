# Confirming a leader from the client

## Problem

A linearizable read and a timestamp each took four hops: to the leader, to a follower, and back along the same path. A point query waits
for both, and every write waits for a timestamp. On a lightly loaded virtual machine, each hop wakes a thread.

## Options

| Option | Verdict |
|---|---|
| Leader leases on a clock | Safety must not depend on clocks or on a bound on pauses. |
| Range leases that end at an oracle timestamp | Every change of leader stalls writes for one lease, and the timestamp keeps its four hops. Not built. |
| Point reads without a timestamp request | The timestamp proves that the schema lease is valid. Without it, a `DROP` or `TRUNCATE` after an expired lease would have to fence every range, and an unavailable range would block it. Not built. |
| **The client asks the leader and a follower at once** | Chosen. The number of messages stays the same. |

ReadIndex needs a quorum that is still in the leader's term after the read has *begun*. Nothing requires that the leader collects it.
[docs/transactions.md](../docs/transactions.md#shortcuts) has the rule.

## Details that the argument needed

- A store ignores a peer's process once it knows a later one. Both answers therefore name both start sequences, and not only the term.
- A meta follower knows its leader's id cheaply, but not its term. The same id could mean a later term of an oracle that answered while it was
  deposed. The follower's token includes its process, its count of leader changes and the id, and the oracle names only a token that it has seen within its term.
- A paused follower must cost little. It has 5 ms after the leader's answer, or 20 ms for a timestamp, and is then avoided for a second.
- A read of several keys keeps ReadIndex, whose messages share packets.

## Measurements

`ROWS=2000000 DURATION_SECONDS=9 test/scale/statement-cost.sh` on a quiet 32-core AMD EPYC virtual machine, three alternating runs.

| | Read p50 (ms) | Read p99 | Write p50 | Write p99 | CPU of stores + gateways + meta (µs) |
|---|---|---|---|---|---|
| 3393377 | 1.85, 1.92, 1.56 | 7.0, 7.8, 5.5 | 3.60, 3.75, 3.13 | 9.4, 11.5, 8.0 | 615 + 300 + 99, 607 + 288 + 101, 565 + 264 + 96 |
| fd4aadc | 1.51, 1.39, 1.25 | 5.2, 4.8, 4.5 | 3.39, 3.13, 2.89 | 8.6, 8.1, 7.7 | 601 + 334 + 90, 569 + 301 + 84, 545 + 305 + 82 |

The work moves from the leaders to the gateways, and its total is unchanged.

## Tests

Wrong guess: that random partitions would expose a missing confirmation. They passed 2,000 seeds without it. The scenario `deposed_leaders` pauses a store together
with a gateway, and fails within 20 seeds without the safeguard `follower_confirmation`. With it, 5,700 seeds passed.

The simulation replaces etcd and the batching of timestamps, so it does not cover the token. `TestPausedLeaderGrantsNoStaleTimestamp` checks
on real processes that a failover changes it, and `TestTentativeGrantNeedsTheTokenOfItsOwnProbe` that the client insists on it.
