# Run files kept an accepted build paused, or went missing unnoticed

**Found by** a review of the space check (`space_check_ignores_combine`), and by following the leads of the independent model tester of checkpoints.

**Symptom.** With 1.1 times the estimated space, a build with a combine phase stayed paused at 97%, in 2 of 3 runs.

**A wrong guess.** The script blamed the second set of runs. But the combines had ended and their inputs were deleted: one store was full while
another had 26 MiB left. Seven combined runs, placed at random, are far less even than 80 small ones. A larger estimate would only have hidden that.

| Cause | Fix | Test |
|---|---|---|
| Nothing moved runs off a full store. | While a full disk pauses a job, the owner moves copies from nearly full stores to those with more space (`owner/run_moves.go`). | `TestRunCopiesLeaveStoreThatPausesBuild` |
| Each retry of a paused scan left a file on the stores that had space: 20 per minute and slot. | A worker deletes the copies of a failed attempt, unless it has sent their checkpoint. | `TestRetriesOfPausedBuildLeaveNoRunFiles` |
| A paused job kept the inputs of its finished combines. | The owner deletes them during the pause. | `TestInputsOfCombineAreDeletedDuringPause` |
| Two sets of runs exceed the estimate if the index compresses much better than its runs. | The check takes the larger of the two peaks if it predicts a combine. | `TestEstimateCoversInputsAndOutputsOfCombine` |
| A copy that was missing on a live store still counted, so one more loss repeated its scan. | The owner reads one byte of each copy every 30 s, and restores the absent ones (`owner/run_audit.go`). | `TestMissingRunCopiesOnLiveStoresAreRestored` |

The script's build then finished in 6 of 6 runs.

**Cost.** A move can separate the parts of a combined run, so that more pairs of simultaneous store losses repeat its scan.

**Limits.** A worker's crash still leaves one file per slot until the job ends. The audit does not verify checksums; a merge does, and then reads the other copy.
