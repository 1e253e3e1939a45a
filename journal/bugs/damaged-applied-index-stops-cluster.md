# One bit of etcd's applied index stopped the cluster

Found by an independent model tester: `damaged_applied_index_stops_cluster`.

**Symptom.** A meta node with one flipped bit in `consistent_index` never became ready, but voted. Once it won an election, no statement succeeded.

**Cause.** etcd skips every entry up to that index, which has no checksum. The node's keys were intact at their old revision, so no comparison called it damaged.

**Fix.** etcd syncs an entry or a snapshot before it applies it, so an index beyond the log is damage. The node marks its disk and exits before it votes, and its next start rejoins with a copy.
A sole survivor clears one bit if only one result is within its log, or if that result is the log's end, and otherwise fails with the two indexes. The stores then check its history as usual.
A wrong index within the log skips or repeats writes, which the comparison of hashes finds; that was not run.

**Open** (`damaged_log_lowers_applied_index`, from an independent model tester). If a damaged record hides the end of the survivor's log, the correction lowers an intact index, from 533 to 21, and etcd applies old entries again. The script's queries had the right results in every run, but nothing guarantees that.
Checking the log's tail before the correction failed, because `commitWholeLog` has erased the damage by then. An earlier check could only refuse the last survivor; keeping the database and discarding the log was not tried.

**Tests.** The script, and `damaged_applied_index_is_not_repaired`.
