# AS OF missed commits after a meta failover

An independent model tester killed the meta leader, inserted a row, and read `AS OF` a later `NOW(3)`. All 20 reads lacked the row, and the documented undo of a `DELETE` restored 20 of 21 rows.

**Cause.** A new oracle starts at the high-water mark, up to 2 s ahead of the clock, and approaches the clock at 10%. Each failover adds to the lead. `AS OF` took the wall time for a timestamp.
The opposite error existed too: while etcd's writes stall, the timestamps stop below the mark, so `AS OF` a time in the stall saw later commits.

| Option | Verdict |
|---|---|
| The new oracle waits for the clock | Adds up to 2 s to every failover and planned handover, and does nothing for a step of the clock. |
| Only the counter advances until the clock catches up | Changes the expiry of locks and leases, and those 2 s remain unreadable. |
| Reject all times while the oracle is ahead | 20 s or more after each failover, which is when an operator needs the past. |
| **Record the difference, and convert** | Chosen. It changes no grant but the counter. |

**Fix.** The oracle stores an *anchor*, a wall time with the offset at that time, when it starts and whenever its clock departs by 200 us from what the last anchor predicts. It thus records effects, whatever their cause.
While the offset is not 0, the counter starts at the fraction of the millisecond, since a millisecond of the wall clock then starts within one of the timestamps. A backup's reported time uses the reverse conversion.

**Why a conversion is final.** The reader takes a timestamp, then reads the history, and accepts a result that is at most that timestamp and the history's *bound*.

- The first anchor of an oracle commits with its first mark, before any grant.
- Each write of the mark stores the bound: the current timestamp, or the one at which the previous mark would stop the timestamps, if that is higher. Every stall below it is in that write or an earlier one. Normally the bound is 1.4 s ahead, and no reader waits.
- A predecessor may have stalled at any timestamp above its last bound, so the successor's anchor marks that interval. A time in a marked interval is error 1210, which names its ends.
- An earlier release stores no bound. The reader sees that from the revisions, and does not wait.

**Limits.** After a step back, a repeated time means its later instant. [Steps and old copies of meta](as-of-lacks-anchors.md) needed a second fix.
The last 4,096 anchors of 31 days are kept, and earlier times are rejected.

**Cost.** One more etcd read per `AS OF`, and one more key in each write of the mark. A time during a stop of the cluster cannot be read; the error names the time before it.

The same errors named their times in UTC, which a session in another zone could not use. They now use the session's zone.

**Tests.** `TestHistorySeparatesTimestampsAtEveryWallTime` generates failovers, slow writes, steps and skips on the real oracle, since the simulation reads at timestamps and not at wall times.
It found two mistakes in this fix: the mark's fraction was dropped at a start, and the first grant after an anchor had none. Also `as_of_misses_commits_after_meta_failover` and `expired_time_error_ignores_time_zone`.
