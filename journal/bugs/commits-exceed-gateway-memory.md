# Commits took a gateway beyond twice its memory limit

**Found by** a model's [review of the gateway](../review-of-gateway.md), by reading.

**Symptom.** The table has the peak resident MiB with `--max-heap-bytes 256MiB`, which permits 512. It is one run each.

| Workload | Before | After |
|---|---|---|
| 8 transactions fill the budget with rows of 50 KB, and commit together | 708 | 424 |
| The same while the stores pause for 4 s | 868 | 425 |
| The same with 160 transactions, without a pause | 683 | 429 |
| 2 transactions fill it with narrow rows | 527 | 392 |
| 8 autocommit inserts of 20 MB | 728 | 429 |
| 4 transactions lock 500,000 rows each | 919 | 427 |

**Causes and fixes.**

| Memory outside the budget | Fix |
|---|---|
| Each commit copied up to 32 requests of 1 MiB into the backlogs of its connections, and again after each timeout. | A prewrite of 64 KiB or more waits until its connection's backlog is below 2 MiB. |
| A mutation for each key, the patches of updated rows, and the encoded rows of an autocommit statement | The statement that writes a key is charged for them, so `COMMIT` never fails for lack of memory. |
| The locks of `FOR UPDATE` and of unchanged rows, whose failed charge was ignored | The statement fails with 1038. |

**Rejected.** One limit for all prewrites of a gateway would let a paused store block the commits to the others.

**Cost.** The same budget holds under half as many narrow rows, and about half as many bytes of an autocommit insert.
The independent model tester of this fix found two statements that now fail with 1038: an `UPDATE` of 5 million narrow rows at 4 GiB, and a dump's `INSERT` of 800,000 keys at 512 MiB.
The charge was kept, since they do allocate that memory.
The backlogs remain outside it, at about 3 MiB for each store that is receiving a large commit.

**Test.** `TestLargePrewriteWaitsForBacklog`, `TestTransactionMemoryIsCharged`, and the script `commits_exceed_gateway_memory`.
