# A healthy meta node exited as damaged after a snapshot

Found by an independent model tester: `snapshot_marks_healthy_meta_as_damaged`. [The check of etcd's members](damaged-etcd-tables-pass-for-intact.md) caused it.

**Symptom.** A node that was down during a change of members, and caught up by a snapshot, refused its next start. With another meta node dead, all SQL timed out.

**Cause.** The check assumed that the configuration in etcd's database is current. A start replays the log's old changes of members, and leaves the last one to be written with the next commit.
If a received database has that commit, it gets the former configuration. etcd never reads it, and 23a1ea9f writes such files too.

**Fix.** The table of members is also accepted if it equals the configuration of the log's last snapshot, which has a checksum. That of a received snapshot is the leader's, and the next change of members corrects the database.

**Cost.** Damage that exactly undoes the changes of members since the last snapshot goes unnoticed. Excluding the snapshot once a change follows it was not built: the log does not tell which changes etcd has rejected, and those correct nothing.

**Test.** The script.
