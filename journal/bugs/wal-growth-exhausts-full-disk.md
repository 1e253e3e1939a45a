# A write-ahead log above its size limit kept a full follower out of the quorum

**Found by** `make chaos`, in which the control of `snapshot_exceeds_full_disk` failed once.

**Symptom.** A follower with 28 MiB free missed part of 20 MB of updates. After the leader's crash, the read of the range timed out.

**Cause.** The control has written only 4 MiB, so its WAL still grows to two files of 16 MiB, and a frame now has two copies. A file also exceeds that limit by its last frame,
and for as long as the other one is not recycled. It never shrank. In 18 runs on a busy host, a file reached 20.6 MiB, and as little as 9.0 MiB stayed free; the follower drops an append below about 8.5 MiB.
With 23 or 24 MiB at the start, 3 of 3 runs stopped there for good. The failed run left no logs, so that it had this cause is an inference.

**Fix.** A store with a full disk truncates a recycled file to the limit. With 24 MiB, 3 of 3 runs then passed, and with 28 MiB at least 13.2 MiB stayed free in two.

**Safety.** The file is truncated after the sync that discards its frames, and under its new name, so it holds no valid frame before or afterwards. A crash may keep either size. A later write beyond the end syncs the size, as in a new file.

| Option, not built | Why not |
|---|---|
| Truncate on every disk | Large writes would then extend a file in each use, and such a sync waits for the file system's journal. |
| Retire smaller files on a full disk | Each retirement copies the untruncated entries to Pebble, which cannot compact on such a disk. |
| Delete the recycled file | Its allocated space lets a store write its log after another program has taken every free byte. |

**Cost.** None with space. The WAL still takes 32 MiB, so with less the case remains that of the open `backlog_exceeds_full_disk`.

**Test.** `TestOnlyFullDiskTrimsRecycledFile`. The script is unchanged.
