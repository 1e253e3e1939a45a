# Builds that stopped making progress with every quorum present

Found by the independent testers of builds and of checkpoints. Covers `slow_ingest_never_finishes`,
`concurrent_builds_yield_without_progress` and `long_keys_block_claims`.

## Slow transfers

**Symptom.** With 0.7 MB/s per store, the owner revoked all claims every 30 s and each upload began again. The stores
received 2.5 times the index while a quarter of it was ingested.

**Cause.** Fixed timeouts ended work that has no bound on its duration, and the retry had the same timeout. The script showed the first row; reading found the others.

| Timeout | Fix |
|---|---|
| The owner revoked a claim after 30 s without a checkpoint. | The holder rewrites its claim key while messages move (`worker/activity.go`). Each revocation doubles that subtask's timeout, which also covers one slow message and a slow computation. |
| A transfer of a run failed after 5 s per message, which is 100 KB/s for each of up to hundreds of streams. | The idle timeout doubles after each expiry within a claim. |
| Scans, samples and staging doubled their timeouts only four times. | They double 16 times. Transactions keep the limit of four. |
| A store deleted a staged segment after 30 s, while the worker still uploaded to other replicas. | It keeps the segment until the claim ends (`dataservice/staged_segments.go`). |
| A follower's fetch of a missing segment had 10 s per message and 30 s in all. | The first doubles, and the second is gone. |

The report of activity goes to the claim key and not to the subtask's record, because the subtask's own goroutine
writes that record conditionally on its revision.

**Cost.** A timeout is learned by exceeding it, so a transfer can take about twice its ideal time: the script's build takes
107 s where 58 s would do. After an outage that caused revocations, a worker that is cut from the stores can keep an affected
claim for about as long as that outage lasted.

**Tests.** `TestClaimIsKeptDuringSlowTransfer`, `TestBuildFinishesIfOneMessageExceedsAllTimeouts`,
`TestStagedSegmentIsKeptUntilItsClaimEnds`, `TestFollowerFetchesSegmentOverSlowLink`.

## More builds than slots

**Symptom.** Two builds on one slot fetched three times their indexes and ingested nothing.

**Cause.** The fetch of a partition used up the checkpoint interval. The checkpoint then had no entries, and yielded the slot to
the other job, which did the same.

**Fix.** The fetch does not count against the interval, and only a checkpoint with progress yields to another job.
`TestBuildsShareOneSlotDespiteSlowFetches` shows it.

## Long keys

**Symptom.** With keys that share 31,000 bytes and 96 slots, no ingest subtask was ever claimed, and nothing was logged.

**Cause.** A claim request was limited to 128 subtasks but not in bytes. It exceeded the 8 MiB of an etcd transaction, and was repeated unchanged.

**Fix.** Claim requests, revocations and the end of the ingest phase are limited in bytes, and a failed request is logged.
`TestManySubtasksWithLongKeysAreClaimed` shows it.
