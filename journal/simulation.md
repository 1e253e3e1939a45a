# Deterministic simulation

[docs/simulation.md](../docs/simulation.md) lists the commands, faults and checks.

## Problem

Real processes reach a few dangerous interleavings per second and cannot replay one. The first simulation ran the
backfill on models of Raft and two-phase commit, so it could not find the three defects that were in those layers: the
borrowed timestamp, the deferred heartbeat and the damaged log.

## Design

The production stores, meta leader, transaction client and backfill run as coroutines of one thread.

- They block only through `concurrency.Runtime`. `testing/synctest` has a simulated clock, but goroutine order and
  `select` stay random, so a seed would not replay. A patched Go runtime would have to follow every Go release.
- A standard context cannot notify a waiter deterministically, so the scheduler polls the contexts of blocked tasks. One
  `context.AfterFunc` in production code made 18 of 300 seeds differ between runs.
- Pebble keeps its own goroutines. A crash therefore keeps only what Pebble has synced, and its memtable is large
  enough not to fill: a full one syncs Pebble's log at a point that depends on unseeded skip list heights.
- Pebble's `MemFS` copies a whole file at each sync and loses data in map order, so the simulation has its own file system.
- The history check is a cycle search that uses no timestamp of the system, since wrong timestamps are what it must find.

## What it took to find known defects

A simulation that finds nothing may be unable to, so `TestSimulationFailsWithoutSafeguard` disables one safeguard at a time.

- Independent faults reached a state that can lose an acknowledged write in under 1 of 400 seeds. Some faults are now
  sequences, such as isolating one store before another loses its disk.
- The deferred heartbeat occurred, but a later snapshot overwrote its effect. The terms of applied entries are now
  compared during the run.
- The borrowed timestamp needs a commit whose schema lease check fails. A missing sync of an ingest needs wide rows.
- A disabled safeguard can cause unbounded messages at one simulated instant, so a run has a step limit.

| Fix disabled | Failures in 2,000 random seeds | First seed |
|---|---|---|
| Borrowed timestamp | 6 | 159 |
| Deferred heartbeat | 4 | 877 |
| Damaged log | 10 | 115 |

Any change of the code changes which seeds fail, so CI searches scenarios with higher failure rates instead of pinning seeds.

## Findings

- A store that crashed within a few milliseconds of its registration lost every
  [restart proof](restart-proofs.md) (3 of 300 seeds). It now registers twice.
- A range that had two voters and lost the disk of one needed `range recover`. We took that as intended and taught
  the simulated operator to do it, which hid the first cause [below](#the-runs-without-progress).

## Seeds 1 to 100,000

Twenty virtual machines ran 5,000 seeds each.

| Code | Safety violations | Runs without progress |
|---|---|---|
| 35b94f9 | 1 (seed 20482) | 5 |
| With the fix of e1cc4f7 | 0 | The same 5 |

In seed 20482 a committed transaction was reported as a conflict. The client took `BELOW_SAFE_POINT` as proof that its
one-phase request had no effect, but the range gives that answer without looking for the transaction. The likely trigger is a
duplicated request; the trace was not followed that far. The client now resolves the outcome. No process-level fault test had found this.

A seed costs about 0.2 CPU-seconds, so 100,000 take about 6 core-hours.

## The runs without progress

| Seeds at cbbd12a | Cause | Fix | Test |
|---|---|---|---|
| 16122, 28221, 82763 | An index was planned while one of three stores was presumed lost, so its ranges had two voters. That store returned, and one of the two died before the repair. | The presumed-lost store is the third voter. | `TestNewRangeHasVoterOnPresumedLostStore` |
| 15044, 99963 | A move made a replaced disk and its successor voters of one range, and then the successor failed too. | A move to two disks of one node is refused. | `TestMoveToTwoDisksOfOneNodeIsRefused` |

Each range had really lost its quorum, so a more forgiving operator would have passed all five. Instead the simulated operator now accepts no loss of data at all.

## Scenarios reach what random seeds do not

One failure in 20,000 seeds cannot show that a fix works. Each cause therefore got a scenario with its faults only, for 16 to 20 s.
Before the fix, `death_beside_lost_store` failed 8 of 500 seeds. `disk_loss_under_churn` did not repeat the second cause in 500 seeds, but it and
`disk_loss_during_moves` found four other defects in about 25,000. Meanwhile 50,000 new random seeds passed with all four present.

| Defect | Effect | Test |
|---|---|---|
| A [fence hid a demoted leader's log](old-disks.md#fences-during-a-move). | **Committed entries lost** | `TestFenceDoesNotHideLogOfDemotedLeader` |
| All replicas restarted with a reported split still uncommitted. The directory had a hole, so no request came to cause an election. | Keys unavailable until an election | `TestIdleRangeAppliesItsWholeLogAfterRestart` |
| A follower reported only the child of a split, which made that hole. | `remove-node` refused | `TestFollowerReportsAllPartsOfSplit` |
| With one store gone, voters in a joint configuration needed the vote of a demoted member with a longer log, which could not campaign. | No leader | `TestVotersLearnOfDemotionWithoutLeader` |

## The second 100,000 seeds

At eaca21c, with those fixes, seeds 1 to 100,000 had no safety violation and two new runs without progress. 10,000 seeds of each of the two scenarios passed.

| Seed | Cause | Test |
|---|---|---|
| 83694 | A killed worker's registration reached etcd after its successor's, and took the key along when its lease expired. The liveness keys of all nodes had the same defect. | `TestRegistrationOutlivesDelayedOneOfEarlierProcess`, `TestNodeStaysAliveAfterDelayedRegistration` |
| 89848 | A damaged leader renewed the deadline of its transfer just before each timeout. Raft ignores a repeated request, so the transfer neither happened nor ended. | `TestDamagedLeaderRepeatsLostTransfer` |

At 9f441c6, which has both fixes, 54,000 new seeds passed (26,000 from 200,001 and 28,000 from 300,001). That does not exclude another cause at one in 100,000.

## Gaps of the simulation itself

- Pebble's syncs took no simulated time, so no crash could precede the sync of a term or a vote. A review, not a seed, found that a candidate
  could lead one term twice. The syncs now take time, and a fault sequence crashes a store during one. With that fix removed, 500 seeds of
  `crash_during_stalled_sync` still pass, so only its directed test guards it.
- Long runs exhausted 32 GB. Pooled objects keep finished runs reachable for one more collection, and the collector
  then sets its next target from that. We first blamed slow machines. The test now sets a memory limit.

## Real index maintenance

2860d6ad replaces the model by the gateway's index maintenance. Three of four planted bugs failed `index_changes`; adding entries in `delete_only` went undetected for 200 s. The next commit removes it, because it reorders the write path and has had neither a review nor a complete run of the gateway's tests.
