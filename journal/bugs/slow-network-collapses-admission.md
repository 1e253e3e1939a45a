# Admission took any latency for its own overload

Found by an independent model tester: `slow_network_collapses_admission` and `short_timeout_sustains_rejections`. The run on 300 stores had the symptoms of the first.

**Symptom.** With writes of 300 ms on an idle cluster, a gateway served 95 of 1,250 writes/s. After one stall, a single client that gave up on a row lock kept 77% of the other writes failing.

**Cause.** A queue removed slots while the median latency exceeded its target, although that lowered no latency. The target grew only with the shortest round trip since the start.
Timeouts lowered it further, below the latency of an idle cluster, so the queue never emptied and every later disconnection counted as a timeout.

**Fix.**

- The target follows the shortest round trip to meta of the last one to two seconds. Overloaded stores do not raise that. Its factor is 15 instead of 30, because a recent minimum includes some of the gateway's own scheduling delay.
- A queue that has nearly reached its fewest slots allows twice its median latency, at most 750 ms and half of the clients' timeout. It withdraws that for 5 s if the latency rises by half before the throughput does.
- A statement that has waited for another client is no evidence of timeouts.

**Options that lost,** all by reasoning.

| Option | Why |
|---|---|
| The allowance without a bound | One gateway of many changes the shared latency too little to see its own effect. The one with the highest target pushes the others to their fewest slots, which then double theirs. |
| A band in which the slots stay | A further real delay inside the band would throttle for good. |
| Probes that all gateways time by the wall clock | They would separate overload from delay, but cost a second of throughput in every few. |
| Growth until requests time out | That timeout is what began the collapse of [overload](../overload.md). |

**Limit.** A median above 750 ms that neither the network to meta nor the load causes, as with very slow disks, still leaves 32 slots.

**Tests.** The scripts serve 1,248 writes/s and 100%. `TestLatencyThatSlotsDoNotCauseCostsNoThroughput` and `TestOverloadByManyGatewaysKeepsLatencyBounded` run the queue against a model.
In that model, real overload by 16 gateways has a median latency of 297 ms, where 32 slots each give 256 ms. With 32 gateways it is 745 ms, where they give 512 ms.
