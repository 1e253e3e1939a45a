# A follower of a busy range never caught up

Reproduction: `follower_repeats_snapshots`.

**Found by** the independent tester of replication. After a stop of 5 s, a store installed a snapshot of one range every 5 to 7 s.

**Cause.** The leader kept up to 128 MiB of log only while it sent the snapshot, and cut it to 16 MiB at its end, before
the follower had the entries after it.

**Fix.** The larger limit also applies while a live target of a snapshot needs the entries that would be cut. It is now
128 MiB plus the size of the range, because a snapshot takes longer for a larger one.

**Cost.** That much more log on the leader's disk meanwhile.

**Test.** `TestLogIsKeptWhileFollowerCatchesUpAfterSnapshot`.
