# One bit of etcd's applied index stopped the cluster

Found by an independent model tester: `damaged_applied_index_stops_cluster`.

**Symptom.** A meta node with one flipped bit in `consistent_index` never became ready, but voted. Once it won an election, no statement succeeded.

**Cause.** etcd skips every entry up to that index, which has no checksum. The node's keys were intact at their old revision, so no comparison called it damaged.

**Fix.** etcd syncs an entry or a snapshot before it applies it, so an index beyond the log is damage. The node marks its disk and exits before it votes, and its next start rejoins with a copy.
A wrong index within the log skips or repeats writes, which the comparison of hashes finds; that was not run.

## A sole survivor

It has no peer to compare with. The first repair cleared one bit of an index beyond the log, and had three gaps.

| Damage | Effect | Found by |
|---|---|---|
| A record that hides the end of the log | An intact index fell from 533 to 21, and etcd applied old entries again. | An independent model tester: `damaged_log_lowers_applied_index` |
| An index that is too low | The same. | Reading, then the test below |
| An index that is too high, within the log | etcd skipped a `REVOKE`, and applied the later position. The stores would accept that history. | The same |

**Failed fix.** Checking the log's tail before the correction, because `commitWholeLog` has erased the damage by then. A bound on the distance between the two indexes separates the first case from a high bit, but leaves the other two.

**Fix.** Each write to a key stores its log index, with a checksum, after the digest of the keys. The survivor resumes after that index, and never after the log's end.

**Argument.** The value shares the write's transaction, so the database has exactly the writes up to it. The later entries that etcd had applied changed no key, and repeating them on the same keys changes none.
If the log ends earlier, the database is kept and no entry is applied; the other members rejoin with a copy, so reused indexes meet no second log. No clock is involved.
An earlier release ignores the suffix and drops it at its next write. For such a file only the bound by the log's end applies: the database is then a prefix of the history, which the stores check.

**Cost.** 12 bytes in a value that each write already rewrites. A high bit in a file that 23a1ea9f wrote last can now cost the last 100 ms, and so `accept-old-meta`.

**Tests.** The scripts, `damaged_applied_index_is_not_repaired`, and `TestSurvivorWithWrongAppliedIndexAppliesEachEntryOnce`. The simulation has no etcd.
