# AS OF converted a time without the latest anchors

Found by reading [the first fix](as-of-misses-commits-after-failover.md), which listed both cases as limits. The new script shows the second on real processes: all 10 reads lacked all their rows.

## A step of the meta leader's clock

**Cause.** The anchor was stored with the next high-water mark, up to 0.5 s after the step. A read in between was early or late by the size of the step.

**Fix.** The oracle starts that write at once, and grants nothing until it has committed. Clients repeat a failed grant.

**Safety.** Every grant reads the clock first. A reader takes a timestamp and then reads the history, so that history has every step that preceded the grant. A failover before the write loses the anchor, but no timestamp follows that step.

| Other option | Verdict |
|---|---|
| The reader asks the leader for its anchors | A failover could lose one after commits have followed it. |
| The reader waits for the next write of the mark | 250 ms for every `AS OF`. |

**Cost.** A step of more than 200 us delays timestamps by one etcd write. If meta's disks stall at that moment, reads wait too.

## An old copy of meta

**Cause.** The copy lacks the later anchors, and the time since the copy was converted as if there were none. Rejecting all that time had been tried, and ends the retention (`old_meta_refuses_retained_times`).

**Fix.** The position that every store keeps has the oracle's last 16 anchors, and `accept-old-meta` puts them back. 23a1ea9f ignores the field.

**Safety.** The position has the high-water mark and then the anchors, so they are complete up to the write of that mark. Two intervals become stalls, in which a read fails:

- From that write, or the last anchor, until the timestamps have passed all that the forgotten oracle can have granted.
- From 2 s before the end of the copy until the first of the 16 anchors, unless the copy has that anchor.

Anchors after the forgotten timestamps stay, so the acceptance of a store that returns days later removes nothing. An oracle of 23a1ea9f recorded no anchors, so its forgotten failovers remain unknown.

**Cost.** Up to 384 bytes in each heartbeat and its response.

## Failovers under 23a1ea9f

An independent model tester saw a time from before an upgrade miss commits. That release stored no anchors, and rejecting all its times would end the retention.

**Fix.** The first oracle after such a leader reads the takeovers from the event log. Each adds at most 2 s to the lead, which shrinks by a tenth of the time. It marks a stall from 10 s before each event until that lead is gone.

**Limits.** The log has the last 2,000 events, and lacks a leader that died before its first. Steps of the clock under that release are unknown. While a node of it still leads, `AS OF` has its bug.

**Cost.** About 30 s around each such failover or restart are error 1210.

## Tests

`TestReadJustAfterClockStepSeparatesCommits`, `TestRestoredHistorySeparatesForgottenTimestamps`, `TestUpgradeRejectsTimesJustAfterEarlierFailovers`, `old_meta_makes_as_of_early` and `upgrade_keeps_as_of_early`. The simulation reads at timestamps and restores no copy, so these are directed tests.

The generated test found two mistakes in the fix. A stall absorbed the last anchor, whose jump was then missing. An oracle that started on the copy, behind the forgotten timestamps, was taken for one from before the copy.
The older generated test found that the millisecond in which an offset reaches 0 had both kinds of counter, which misplaced a grant by 10 us.
