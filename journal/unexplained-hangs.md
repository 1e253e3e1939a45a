# Attempts to reproduce recorded hangs

All runs shared one host of 32 cores with a load average of 190 to 940, so they show whether something ends, and not how fast.

| Suspicion | Attempt | Result |
|---|---|---|
| Builds do not finish under faults, or with pacing | 12 stores, 1.5 million rows, three builds (one unique, all combining), writes, churn, and a kill every 15 to 40 s | Two runs finished and verified, in 236 and 366 s. In a third, the clients timed out after 300 s, and the builds' progress was not recorded. |
| `index verify` takes over 40 s during a repair | Directly after `remove-node` of a dead store, in those runs | 0.6 to 1.4 s |
| A seal waits for 43 s, or writes slow down long after a fault | The same runs | Inconclusive: the host was overloaded throughout. |
| A slow statement delays a hot row | `SLEEP(15)` in an `UPDATE`, beside eight other writers | They wait for 15 s, as for a row lock in MySQL. No update is lost. |
| Contenders for a named lock make no progress | 300 sessions | All succeed, at 3 acquisitions per second. |
| Large rows exhaust a store | One transaction with 30 rows of 16 MB | It commits, with peaks of 1.4, 1.4 and 3.2 GB. No memory limit was set. |
| Interrupted checkpoints leave files | A build that a full disk pauses | Unbounded, and [fixed](bugs/run-copies-fill-one-store.md) |
| Owner changes keep stalled claims | A change every 20 s | Unbounded, and [fixed](bugs/partitioned-workers-stall-builds.md) |
| The status reports unavailable ranges for 75 s after a drop | Reading | Not reproduced. A pause of 4 s during an assessment delayed the next by 80 s; that is now at most 5 s. |
| `RangefillNoMetaLeader` cannot fire without a meta node | Reading | True. The rule now uses `absent`; it was not run in Prometheus. |

A store that [ignores a restored peer](bugs/store-ignores-restored-peer.md), and a voter that [waits for all others](bugs/proved-restart-waits-for-dead-store.md), had been fixed.

Not attempted, since they need an idle host: the outage of a meta leader that cannot receive, and the goodput under overload.
A follower's apply lag was reproduced later (`apply_lag_delays_failover`). Eight crashes of a validation redid about 7,000 entries, against a bound of 16,000.

`TestStaleEpochsAreRetriedWithoutSleep` failed once at a load average of about 160. Its final check reads one range at a time, and had reached 2,502 of 4,078 when its two minutes ended.
Side by side on a less busy host, the test took 200 s on fb44a4c and 210 s on 2fdc677. Overload is an inference, and the test is unchanged.
