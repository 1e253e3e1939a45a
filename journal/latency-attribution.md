# Pacing only for the latency that a build causes

## Problem

Live builds take [twice as long on 54 stores as on 6](separate-machines.md#weak-scaling), and [1.3 to 3.7 times as long](zone-loss.md) after the loss of a zone.
This entry records four faults of the pacing and two prototypes. **Neither prototype was adopted, so the faults remain.** Neither was timed against the guard on a quiet host.

## One build's trace

At 5b0e5411, temporary code logged every window of `rangefill bench --scenario churn --rows 50000000 --write-rate 3000 --read-rate 1000`.
The 32 cores were shared, and the load average reached 112. The build was interrupted after 72 s, at 80%.

| Fault | Evidence |
|---|---|
| Slow statements make probes rare | The interval is 30 times a probe's duration, here 12 to 22 s. The budget stayed at or below 0.12 for 45 s, while the latency rose. |
| The caution after a backlog lasts for the whole build | After one backlog of about a second, the budget never exceeded 0.4. Above that it can grow by only 2.5% per second. |
| The baseline falls at once, but rises slowly | The first probe lowered the write p90 from 221 to 141 ms. The next three raised it to 192, 252 and 280. |
| During work, a store's own baseline only falls, unless its budget is at the minimum | In 141 of 454 windows with a ceiling above 0.9, a store's budget was below 0.6 of that ceiling. |

A build waits for its slowest store, so the last fault should cost more with more stores. That is not confirmed.

## A store's baseline

The prototype tolerated three mean deviations of the idle p90, reacted only to two slow windows in a row, never lowered the idle baseline during work, and kept an eighth of the ceiling.
In a model, the delays of 100 stores were log-normal, with a standard deviation of 0.6 and an autocorrelation of 0.6, and did not depend on the work.
A store was below 0.6 of the cluster's budget **37% of the time, and 1.6% with the prototype.** The four changes were not measured separately. This is the most promising next step.

## Kalman filters

The second prototype replaced the integral controllers. For each class and percentile it estimated both terms of `log(latency) = baseline + sensitivity * share`, and solved for the share.
Three filters assumed different drifts of the baseline, and were weighted by how well they predicted the probes. A probe followed any large change of the share, or an uncertain baseline.

All figures are from a model, with 40 seeds per row; the constants were tuned on the same rows. The build multiplies latencies by 1 + *k* x share.
The rows with a store count add a drifting baseline and Pareto-distributed stalls, and their idle build takes 15 s. A zone loss is a stall of 2 s, a new meta leader and twice the latency.
The guard compares the same statements with and without the build. Seconds are the median and the 90th percentile.

| Scenario | *k* | Integral, s | Guard held | Kalman, s | Guard held |
|---|---|---|---|---|---|
| Quiet host | 0.9 | 4.8, 5.6 | 40 | 4.9, 5.3 | 40 |
| Quiet, 500 writes/s | 0.9 | 7.7, 13.2 | 40 | 6.7, 9.2 | 40 |
| Quiet | 3 | 11.1, 13.1 | 26 | 9.6, 10.9 | **8** |
| Quiet, queues drain with a time constant of 0.15 s | 3 | 5.5, 6.3 | **0** | 5.8, 6.5 | **0** |
| Quiet, a longer build | 0.9 | 19.0, 21.0 | 40 | 19.3, 20.2 | 40 |
| That with a zone loss | 0.9 | 32.6, 35.4 | 40 | 20.9, 22.4 | 40 |
| 6 stores | 0.2 | 18.2, 32.1 | 40 | 21.5, 23.2 | 40 |
| 54 stores | 0.2 | 16.7, 19.3 | 40 | 18.3, 19.2 | 40 |
| 1,000 stores | 0.2 | 17.7, 26.7 | 40 | 18.1, 20.1 | 40 |
| 6 stores, churn | 0.6 | 28.2, 46.1 | 40 | 28.5, 34.1 | 40 |
| 300 stores | 0.6 | 19.0, 26.9 | 40 | 20.7, 23.0 | 40 |
| That with churn and a zone loss | 0.6 | 45.7, 56.2 | 40 | 26.8, 30.4 | 40 |
| 300 stores | 2 | 32.9, 52.4 | 34 | 35.0, 42.7 | 37 |
| 300 stores | 5 | 61.4, 78.4 | 24 | 53.8, 62.2 | **17** |

The filters recover from a zone loss and narrow the spread, but hold the guard less often for a sensitive load.
An earlier tuning ran once on real processes, with `churn` and 20 million rows on the shared host. It verified, and missed the guard with a write p99 of 115 ms against 22.

**Wrong guess: the cluster's controller slows down with the number of stores.** In this model, which omits the stores' own budgets, it does not.

Three versions failed in the package's tests:

- A queue that the work builds slowly outlasts a probe, and became the baseline. The budget rose to its maximum while about 400,000 statements waited.
  A ceiling that falls once a queue has lasted 1.5 s fixed that.
- Without those 1.5 s, an unrelated stall every 8 s held the budget at 0.29.
- Treating an uncertain sensitivity as a high one held it at 0.47 under frequent short stalls.

Only one of the last five tunings passed all of those tests, so the design is fragile.

The change to a store's baseline and the Kalman filter are in the history as 1026e5fb and 2c076385; the next commit removes both.
