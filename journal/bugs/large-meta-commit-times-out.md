# The largest commit to meta timed out on a busy host

**Found by** `TestTransactionLimits`, twice, under the race detector at load averages of 200 and 380.

**Cause.** A transaction of 8 MiB had the same 4 s as one of a few bytes. A slow link would fail it in the same way at every attempt.

**Fix.** The timeout grows by about 1 s per MiB. **Cost.** Such a commit waits that much longer for a dead member.

**Test.** `TestCommitTimeoutGrowsWithTheTransaction`.
