# One Raft round for an indexed write

## Problem

With the index public, write p50 was 5.2 ms and read p50 1.9 ms. The difference was waiting, not computing. These are the
steps that ran in sequence for the benchmark's statements:

| Statement | Share of writes | Before | Now |
|---|---|---|---|
| `INSERT` | 50% | Lock the entry, timestamp, commit the row | Timestamp, stage both |
| `UPDATE` of an indexed column; `DELETE` | 25% | Read, lock the entries, timestamp, commit the row | Read with timestamp, stage all |
| Other `UPDATE` | 25% | Read, timestamp, commit | Read with timestamp, commit |

[docs/transactions.md](../docs/transactions.md#parallel-commit) has the protocol and its argument.

## Options

These were compared by argument, and only the last was built.

| Option | Verdict |
|---|---|
| Commit the row unconditionally, beside the locks of its entries | Unsafe. A snapshot can see the row before the entry's lock exists. |
| Request the timestamp beside the locks, and acknowledge when all have answered | Unsafe. No lock holds the timestamp, so nobody knows it after the gateway's crash. |
| Use a timestamp that was fetched before the statement | A snapshot could then see a write without an earlier, acknowledged one of another gateway. |
| Request the timestamp beside the entries' locks, and then commit the row | Adds no work, but saves only the timestamp. |
| Versions that count as locks while a list in the range's state names them | A commit would write no Pebble key. Every reader, the collector, splits and merges would need that list. |
| **Take the timestamp first, and let each leader's timestamp cache vouch for it** | Chosen. Leaders already did that for one-phase commits, and recovery needs no new request. |

## Measurements

`ROWS=2000000 DURATION_SECONDS=9 test/scale/statement-cost.sh` on a quiet 32-core AMD EPYC virtual machine, three alternating runs.
The staging, the early timestamp of an update and the sending without goroutines were measured only together.

| | Write p50 (ms) | Write p99 (ms) | Store CPU (µs) | Gateway CPU (µs) |
|---|---|---|---|---|
| 0216a05 | 4.76, 5.81, 5.21 | 11.8, 13.7, 12.0 | 591, 656, 612 | 371, 412, 375 |
| With the parallel commit | 3.86, 3.94, 3.71 | 32.5, 10.7, 10.0 | 692, 659, 631 | 389, 372, 358 |

The price is about 5% more CPU time in the stores. A row takes four Pebble writes and two seeks instead of one each, and in a
cold range its commit needs a log entry of its own. A lock whose start and commit timestamps are equal is overwritten and not deleted,
so an entry takes four writes instead of five. One percent of the commits in the first 17 s of a cluster took a second phase, probably the first of each range, since the count then hardly grew.

`scenarios.sh locking` had no failure in 40,000 transactions, in four runs on a shared host.

## What went wrong

- **Garbage collection relied on the order of lock and timestamp.** A gateway that had lost its reader hold could lock a key behind the sweep,
  but its commit timestamp was then above the safe point. A staged lock can be below it, and a compaction would hide its version. The sweep
  now counts as a read. It must reach the leader, so it probes all replicas and not a quorum, and wakes the ranges of an unreachable store.
- **Recovery lost half of a transaction in seed 21 of a new scenario.** A resolve answered "below the safe point" for any transaction that had
  *started* there, even with its commit record above. A second reader took that for a rollback. Before, only the transaction's own gateway acted
  on that answer, and reported an unknown outcome.
- **Rows now carry locks for up to 100 ms.** Under the benchmark's Zipf distribution, about a tenth of the point reads would have waited for a Raft round
  (projected). The leader therefore remembers lazy commits, and a point read treats their locks as versions.

Earlier commit timestamps no longer serve as start timestamps, since the transactions that gained from that now need only one.

## Simulation

| Safeguard removed | Scenario that fails |
|---|---|
| `secondary_check`: recovery trusts a staged primary key | `parallel_commits` |
| `secondary_rollback`: recovery leaves no marker on a missing key | `paused_parallel_commits`. Random pauses needed up to 1,201 seeds. |
| `staged_primary_rollback`: a gateway reports a failure without rolling back the primary key | `parallel_commits` |
| `staged_read_tracking`: a leader stages whatever it has served | `slow_and_large_transactions` |
| `sweep_read`: the sweep is not a read | `expired_reader_holds` |

Each failed within 100 seeds. With all safeguards, `parallel_commits` and `expired_reader_holds` passed 6,600 seeds each.

## Limits

A row whose lock is staged cannot be read while a range of its entries is unavailable. A scan does not pass committed locks, so it waits for
one Raft round, and a build's scan recovers the transaction. Rows in several ranges, and those of a [very busy range](hot-ranges.md), take two rounds as before.
