# A large `INSERT IGNORE` starved beside plain inserts

**Found by** the independent model tester of [the fix for upserts](bulk-insert-starves-beside-upserts.md). A copy of 100,000 rows, beside ten inserts per second of the same ids, failed with 1213 after two minutes.

**Cause.** A leader checked no insert against reservations.

**Failed fix** (55b1d29d, reverted). Leaders checked inserts against the keys that a reservation lists, and an autocommit statement without a row lock sent its age. The copy took 6.7 s,
and inserts of its keys waited for up to 14 s. The independent model tester of that change found regressions that are worse than the bug:

| Workload | Before | With the change |
|---|---|---|
| Errors 1213 of transactions that update a private row and insert two keys, beside batched upserts | At most 8% | 43 to 56% |
| Small `INSERT IGNORE` statements in 8 s, beside batched upserts | 1,437 | 155 |
| Stall of autocommit inserts beside a copy that still starves | 0.14 s | 6.6 s |

Sending the age of explicit transactions that only insert also raised their errors 1213, from 15 to 73 in 6 s.

**Tests.** [The lock table](../lock-table.md) later fixed `bulk_insert_starves_beside_plain_inserts`. `mixed_transaction_fails_on_reserved_insert` covers the first regression.

## Failed fixes of `growing_copy_starves_beside_upserts`

Each attempt of that copy loses on a key that no earlier one wrote, so no reservation lists it. Two builds widened the reservation after three losses, if the lost key was not listed. The table has
one run each with 200,000 rows on a busy host, and the longest update of an unrelated row below and above the copied ids.

| The reservation also covers | The consumer | The copy | Row below | Row above |
|---|---|---|---|---|
| Whole ranges | Upserts | 53 s | 10.8 s | 10.8 s |
| Whole ranges | Inserts | 1213 after 131 s | 19.5 s | 19.5 s |
| The keys above its last one | Upserts | 53 s | 0.6 s | 11.1 s |
| The keys above its last one | Inserts | 1213 after 133 s | 0.6 s | 16.5 s |

Both let the copy succeed beside upserts, but stall unrelated writers for whole attempts, also where it still fails. A retry cannot tell which kind of writer it lost to. Neither was kept. The lock table, whose spans also stop inserts, uses the second.
