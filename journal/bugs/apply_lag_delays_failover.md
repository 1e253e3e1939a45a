# A follower's apply lag delayed a failover

**Found by** the independent tester of builds and slow stores, with `test/knownbugs/apply_lag_delays_failover.py`.

**Symptom.** A store ran for 10 to 25% of the time during large updates. After another store was killed, writes waited
13 to 49 s. In one such run `wait-until-stoppable` had just succeeded. The slow store held up to 160 MB of entries.

**Cause.** A follower acknowledged entries whatever its apply lag, and nothing measured that lag. Its log was complete, so
it could win the election, and then answered nothing until it had applied its backlog.

**Fix** (`multiraft/apply_lag.go`). A replica is lagging once a committed entry has stayed unapplied for 2 s.

- It lets its peers campaign first and ignores transfers of leadership. If it is elected because it has the longest log,
  it parks requests and transfers the leadership once a peer has that log.
- A store's lagging replicas drop appends while they cache over 64 MiB in total. The leader does not wait for them.
- The heartbeat lists them, and `wait-until-stoppable` does not count them. `cluster status` reports their ranges as
  under-replicated, but not as unavailable, since they complete a quorum.
- The scheduler transfers no leadership to them. Their Raft messages carry a flag, so that `chooseSuccessor` prefers another voter.
  The first fix omitted both and the status: a stopping store kept choosing the lagging follower if it had the longest log.

**Tests.** `TestFailoverAvoidsFollowerWithApplyLag`, `TestFollowerWithApplyLagIgnoresTransfer`, `TestUnappliedEntriesOfFollowerAreBounded`,
`TestHandOverAvoidsFollowerWithApplyLag`, `TestReplicaWithApplyLagReceivesNoLeadership`, `TestRangeWithApplyLagIsUnderReplicatedButAvailable`,
`TestApplyLagIsReportedUntilBacklogIsApplied` and `TestPeerOfReplicaWithApplyLagIsNotStoppable` fail without the fix.

The slowest write after the kill, on real processes at a load average of about 100; each figure is one run:

| Case | Before | Limit of 256 MiB | Limit of 64 MiB |
|---|---|---|---|
| The script, for 150 s | 53 s | | 0.7 s |
| 20% of the time also during the failover; 4 ranges that do not split, 15 s | 14.9 s | | 0.8 s |
| The same with 12 ranges, 40 s | 0.2 s | 0.5 s | 0.3 s |
| The same with one range that splits, 30 s | 51 s; over 60 s | 55 s | 13 s |

**Still open.** A follower that has not applied a split has no replica of the new range, and one that is behind the truncated
log needs a snapshot. If another store dies then, writes wait until it has caught up. The status reports such a range as
under-replicated beforehand. Only slowing the quorum to the speed of its slowest member would exclude this. Postponing
splits was not built: a follower that stays slower than the writes reaches any limit. The script remains an expected failure;
with all of the above, its slowest write took 9.4 s in one run.

**Waiting for the follower** was built in a4972133, where a leader refuses prewrites while a live follower is lagging. The script with `DURATION_SECONDS=70`, two alternating runs each on a busy 32-core host:

| | Updated rows | Under-replicated ranges | Slowest write after the kill |
|---|---|---|---|
| No wait | 2.02 and 2.06 million | 7 and 8 of 8 | 2.8 s; below 0.1 s |
| Wait | 1.16 and 1.06 million | None | Below 0.1 s |

It was removed: one slow store then halves the throughput, to shorten an outage that needs a second fault.

**Cost.** A follower at the limit needs a snapshot sooner. An election that only a lagging replica can win takes about
1 s longer. An ignored transfer blocks proposals for 1 s. A rolling restart waits while a peer lags.
`StoreStatistics` and `RaftMessage` each have a new field.
