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

Anchors after the forgotten timestamps stay, so the acceptance of a store that returns days later removes nothing.

**Cost.** Up to 384 bytes in each heartbeat and its response.

## The time under 23a1ea9f

An independent model tester saw a time from before an upgrade miss commits. That release stored no anchors.

**First fix, replaced.** The next oracle read the takeovers from the event log, and marked about 30 s around each as a stall. It missed steps of the clock, takeovers that the log lacks, and every read while 23a1ea9f still led.

**No conversion exists.** That release stores timestamps, but no wall time beside any of them. A commit at wall time `w` with the oracle `d` ahead leaves the same state as a commit at `w + d` with an exact oracle, and a step of the clock makes `d` arbitrary.

**Fix.** All that time is one stall: from 2 s before the last stored bound, or from the beginning, until the first anchor of a later release. A reader sees from the revisions of the mark and the bound that such an oracle still leads.
After `accept-old-meta` with a position that has no anchors, all earlier time is a stall. The search of the event log is deleted.

**Safety.** Each oracle of this release writes the bound with every mark, and 23a1ea9f writes a mark before its first grant. A reader takes a timestamp and then reads both, so it sees every such oracle that has granted a lower timestamp.
A first version started the stall at the bound. The generated test showed that a successor can grant within the 1.4 s by which the bound is ahead.

**Cost.** A retained table's history from before the upgrade would be unreadable, so the session variable `as_of_accepts_estimates` reads any stall with the uncorrected conversion. The error names it. A gateway of 23a1ea9f keeps its bug until it is upgraded.

**A wrong guess.** A leader of 23a1ea9f that follows one of this release was thought to copy its anchors into the stores' position, so that `accept-old-meta` would omit the stall.
Each leader starts from an empty position, and a store replaces its own as a whole. `old_meta_hides_term_of_previous_release` runs that sequence, and every read is rejected.

## Tests

`TestReadJustAfterClockStepSeparatesCommits`, `TestRestoredHistorySeparatesForgottenTimestamps`, `TestTimesOfEarlierReleaseAreRejected`, `old_meta_makes_as_of_early` and `upgrade_keeps_as_of_early`. The simulation reads at timestamps and restores no copy, so these are directed tests.

The generated test found two mistakes in the fix. A stall absorbed the last anchor, whose jump was then missing. An oracle that started on the copy, behind the forgotten timestamps, was taken for one from before the copy.
The older generated test found that the millisecond in which an offset reaches 0 had both kinds of counter, which misplaced a grant by 10 us.
