# A commit of a few large rows was slow to fail over

**Found by** the independent model tester of the transaction fixes. Beside a paused leader, a commit of 16 rows of 1 MB took 11 s instead of under 4.

**Cause.** A regression of the bound on queued prewrites. An operation of at most 16 keys starts its requests one after another, and each now waited for its own timeout.

**Fix.** Operations of 32 KiB or more use a goroutine per request, as those of more keys do. That is the only cost.

**Test.** `TestLargePrewritesWaitForBacklogConcurrently`.
