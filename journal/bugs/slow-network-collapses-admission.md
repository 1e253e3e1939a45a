# Admission took any latency for its own overload

Found by an independent model tester: `slow_network_collapses_admission` and `short_timeout_sustains_rejections`. The run on 300 stores had the symptoms of the first.

**Symptom.** With writes of 300 ms on an idle cluster, a gateway served 95 of 1,250 writes/s. After one stall, a single client that gave up on a row lock kept 77% of the other writes failing.

**Cause.** A queue removed slots while the median latency exceeded its target, although that lowered no latency. The target grew only with the shortest round trip since the start.
Timeouts lowered it further, below the latency of an idle cluster, so the queue never emptied and every later disconnection counted as a timeout.

**Fix.**

- The target follows the shortest round trip to meta of the last one to two seconds. Overloaded stores do not raise that.
- A queue that has nearly reached its fewest slots allows twice its median latency, at most 750 ms and half of the clients' timeout. It does so only if no client has timed out for 2 s, and the fastest tenth of its statements take half the median or more. It withdraws that for 5 s if the latency rises by half before the throughput does.
- A statement that has waited for another client is no evidence of timeouts.

**Options that lost,** all by reasoning.

| Option | Why |
|---|---|
| The allowance without a bound | One gateway of many changes the shared latency too little to see its own effect. The one with the highest target pushes the others to their fewest slots, which then double theirs. |
| A band in which the slots stay | A further real delay inside the band would throttle for good. |
| Probes that all gateways time by the wall clock | They would separate overload from delay, but cost a second of throughput in every few. |
| Growth until requests time out | That timeout is what began the collapse of [overload](../overload.md). |

**A wrong first version.** 66d5be16 lacked the two conditions. A model with one shared queue showed no harm, but real overload has a wide spread of latencies, and the raised target cost goodput.
Measured in alternating runs of `test/statements/scenarios.sh` on an idle 32-core AMD EPYC virtual machine, in statements/s during the overload:

| Scenario | 23a1ea9f | 66d5be16 | 23a1ea9f again | 88235c65 |
|---|---|---|---|---|
| `overload` | 6,770; 6,330; 6,469 | 4,973; 5,478; 6,122 | 4,905; 5,363; 7,460 | 5,474; 5,743; 6,377 |
| `burst` | 3,653; 3,669; 3,347 | 3,459; 3,417; 3,107 | 3,118; 3,403; 3,257 | 3,427; 3,114; 3,052 |

The final version is inside the spread of the release, which is too wide to show a loss of 10%.

**A second regression.** Those versions also halved the target's factor to 15 round trips, for fear that a recent minimum includes the gateway's own scheduling delay. On saturated cores that minimum was mostly
under 2 ms. An independent model tester showed that statements of 20 round trips then collapsed (`distant_gateway_collapses_admission`), so the factor is 30 again.

**Limit.** A median above both 750 ms and 30 round trips still left 32 slots. That has [its own fix](very-slow-disks-leave-fewest-slots.md).

**Tests.** The scripts serve 1,248 writes/s and 100%. `TestLatencyThatSlotsDoNotCauseCostsNoThroughput` and `TestOverloadByManyGatewaysKeepsLatencyBounded` run the queue against a model.
In that model, real overload by 16 gateways has a median latency of 304 ms, where 32 slots each give 256 ms. With 32 gateways it is 744 ms, where they give 512 ms.
