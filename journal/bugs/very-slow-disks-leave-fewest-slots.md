# A delay above 750 ms leaves a gateway 32 slots

The known limit of [an earlier fix](slow-network-collapses-admission.md).

**Symptom.** On an idle cluster whose stores, but not meta, were 56 ms away, 150 connections with queries of 1.15 s got 31 of a possible 137 statements/s.

**Cause.** The allowed latency had a constant bound of 750 ms, because one gateway cannot tell a slow cluster from one that the others overload.
A statement that outlasted its slot was also recorded with the slot's lifetime of 1 s, whatever it took.

**The fix of 6330ce64.** Above the bound, a queue adds slots on trial.

- Its baseline is the lowest of its last 32 medians at the fewest slots. The history ends when the queue is empty.
- Once the median exceeds the baseline by a quarter, it returns to 32 slots at once, for 8 medians and at least 5 s. That drop shows the other gateways the true baseline.
- Below the bound, the gateways' own steps can hold the latency near 750 ms. A baseline between 675 and 900 ms therefore counts only if no median of this backlog was lower.
- A statement is recorded when it ends.

**What failed,** in the model of `latency_allowance_test.go`.

| Attempt | Result |
|---|---|
| A baseline of 15 to 30 s, and a gradual withdrawal | The steps built on each other: 64 gateways reached 7.9 s, where the old code has 1.2 s. |
| The same with an immediate withdrawal | 5.6 s. The baseline was forgotten before the step's statements had ended. |
| A trial at every baseline above 675 ms | One of 32 gateways held the latency at 1.0 s, instead of 744 ms. |
| That with a bound of 600 ms | 16 gateways had 601 ms, instead of 304 ms. |

**Result.** The cluster above serves 127 statements/s. In the model, constant delays of 0.55 to 4 s reach 97% of the possible throughput or more; 4 s needs over a minute for that.

Goodput under real overload was measured in three runs each of 30 s: 16 gateways, 3,000 connections, and three stores that shared one core with a busy loop. The host had other load, and the spread would hide a loss of 10%.

| Updates per second | Before | After |
|---|---|---|
| The stores at nice 10 | 1,379; 1,492; 1,411 | 1,216; 1,460; 1,469 |
| At nice 16 | 182; 726; 247 | 154; 742; 336 |

**Cost.** Where 32 slots per gateway already overload the cluster beyond 675 ms, the trials raise the model's median latency by 7 to 24%.

**Why it was undone.** An independent model tester had 150 clients of a healthy cluster read results of 8 MB slowly. A point read then waited 19.8 s, instead of 5.7 s, and 2.7 s on 23a1ea9f (`slow_readers_block_admission`).
A slot's lifetime follows the allowed latency, which no longer had a bound, so long statements kept their slots.

**The second fix** restores the trial with two bounds. No allowance makes a slot last longer than 3 s, its maximum before 6330ce64, and a baseline above 2.25 s gets no trial.
In a model with 150 connections whose statements take a fixed time, one more sent a short statement every second for 4 minutes. Each cell has the statements per second, and that connection's longest wait.

| Statements of | Without the trial | 6330ce64 | With the bounds |
|---|---|---|---|
| 1.2 s | 29; 4.3 s | 121; 3.1 s | 121; 3.1 s |
| 2.2 s | 21; 6.6 s | 65; 5.5 s | 65; 5.5 s |
| 4 s | 19; 6.1 s | 36; 7.7 s | 21; 6.9 s |
| 10 s | 15; 6.0 s | 13; 20.1 s | 15; 6.0 s |
| 2 s, then 10 s; 500 connections | 19; 22.5 s | 52; 50.3 s | 56; 17.9 s |

The model thus shows the 20 s of the tester. The goodput under real overload was not measured again.

**Tests.** `TestLatencyThatSlotsDoNotCauseCostsNoThroughput`, `TestStepsAboveSharedLatencyDoNotAccumulate`, `TestWithdrawalResetsOnlySlotsThatAllowanceAdded`, `TestAllowanceDoesNotProlongSlotLifetime` and `slow_readers_block_admission`.

**Still open.** A delay above 2.25 s leaves 32 slots (`TestKnownBugLatencyNearSlotLifetimeLeavesFewestSlots`). So does one of about 720 ms to 1 s, if the same backlog has seen a lower latency (`TestKnownBugAmbiguousLatencyAfterOverloadLeavesFewestSlots`).
