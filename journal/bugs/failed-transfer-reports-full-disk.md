# A write failed although only one disk was full

**Found by** a model tester's fault run, in which one write got `disk_full`. It was not reproduced on real processes, so the cause is inferred.

**Cause.** A leader with a full disk hands its range over. If that transfer timed out, the parked writes were rejected with `disk_full`, which no client retries.

**Fix.** While a quorum has space, they get a retryable error, and the retry starts another transfer.

**Test.** `TestFailedTransferFromFullDiskIsRetryable`.
