# Senders abandoned a home that was only as slow as the cluster

Found in a smaller form of `slow_network_fails_writes_during_faults`, after [the stall at each schema version](schema-version-stalls-distant-gateways.md) was fixed: 6 stores, two gateways of 500 statements/s,
a round trip of 84 ms, and 55 s of a build under churn, with a store, the job's owner and the meta leader killed. All nodes shared three cores.

**Symptom.** Writes of hot rows took up to 10.8 s, of their client's 15 s.

**Cause.** A sender abandoned a home after a constant 2 s without progress. At that round trip, a commit that meets a changed range or schema takes longer, and so does every commit during a meta failover.
The sender rolled the home's group back, and both gateways then competed for the row.

**Fix.** No commit rule changes: the choice of a home is a hint.

- The timeout is 60 recent round trips from the sender to meta, and at least 2 s.
- A sender whose probe finds no progress asks for a timestamp. If that takes a quarter of the timeout, the timeout starts again.
- An expiry doubles the timeout of that row and home for a minute, at most twice, once the home has advanced the row again. A home that stays cut off keeps the first timeout.

A dead or paused home is still detected by the probe of the gateway, whose timeout is separate.

**Result,** measured in one run each of about 42,500 writes. None failed.

| | Abandoned statements | Writes over 3 s | Over 5 s | Slowest |
|---|---|---|---|---|
| Before | 118 | 747 | 98 | 10.8 s |
| A timeout of 60 s, to confirm the cause | 0 | 290 | 12 | 6.9 s |
| The fix | 0 | 255 | 6 | 5.9 s |

**Rejected,** by reasoning. Doubling at every expiry: senders try a home that is cut off every 5 s, so its statements would soon wait for the longest timeout each time.

**Cost.** Above a round trip of 33 ms, a home that answers probes but cannot reach the stores is abandoned later: after 5 s at 84 ms. One that fails repeatedly within a minute is abandoned after up to four timeouts.
A sender that is cut from meta waits for a stalled home, although a third gateway might serve the statement.

**Tests.** `TestStallTimeoutFollowsRoundTrip`, `TestStallTimeoutStartsAfterOutageOfOracle` and `TestStallTimeoutGrowsOnlyForHomeThatAdvancesAgain`.

**Still open.** The script needs 20 idle cores, and was not repeated at its own size, so it remains a known issue.
