# A crashed meta follower called its intact disk damaged

**Found by** a model's reading of etcd: `crashed_meta_follower_counts_as_damaged`. A regression of [the check of the applied index](damaged-applied-index-stops-cluster.md).

**Symptom.** A follower that was killed during a slow write of its log exited with `applied_index=212 exceeds last_log_index=188`. With the leader down too, SQL stopped.

**Cause.** The check assumed that etcd saves an entry before it applies it. etcd hands committed entries to the applier first.

**Fix.** The index of the last write to a key has a checksum. For an applied index beyond the log:

| The last write is | Action |
|---|---|
| Beyond the log too | The member starts. |
| Within the log, and not before the snapshot | The applied index is set to that write, and the process exits. Its next start resumes there, without a peer's help. |
| Unknown, or before the snapshot | The disk counts as damaged, as before. |

**Argument.** etcd applies only committed entries. The member acknowledged none that it had not saved, so a quorum of others has them, and it cannot win an election without them. It receives them again and skips them.
In the second row, a crash and a flipped bit look alike. The database has exactly the writes up to the last one in both cases, and the entries after it changed no key, so repeating them changes none.
A log that has lost acknowledged entries is the concern of the restart proof, which is checked earlier. No clock is involved.

**Rejected.** Accepting any index within a small distance of the log would also accept a flipped low bit, which skips writes. Lowering the index in the same process is impossible, since etcd caches it and keeps its log locked.

**Tests.** The script, `TestFollowerWithIndexBeyondLogResumesAfterLastWrite` and `damaged_applied_index_stops_cluster`. The simulation has no etcd.
