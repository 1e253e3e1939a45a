# A large `INSERT IGNORE` starved beside plain inserts

**Found by** the independent model tester of [the fix for upserts](bug-bulk-insert-starves-beside-upserts.md). A copy of 100,000 rows, beside ten inserts per second of the same ids, failed with 1213 after two minutes.

**Cause.** A leader checked no insert against reservations.

**Fix.** It checks inserts against the keys that a reservation lists, and never against a whole range. An autocommit statement without a row lock now sends its age. If it is rejected,
its retry waits for its new rows too. The copy takes 6.7 s.

**Cost.** An insert of a key that the copy is about to write waits for the copy, and then gets 1062. That took 6 and 14 s in two runs on a busy host, and writes of other rows at most 0.6 and 2.1 s.

**Rejected.** Sending the age of explicit transactions that only insert raised their errors 1213 from 15 to 73 in 6 s beside batched upserts. They can therefore
still starve the copy (`bulk_insert_starves_beside_transactions`, open).

**Test.** `TestReservations/inserts_wait_for_listed_keys`.

## Failed fixes of `growing_copy_starves_beside_upserts`

Each attempt of that copy loses on a key that no earlier one wrote, so no reservation lists it. Two builds widened the reservation after three losses, if the lost key was not listed. The table has
one run each with 200,000 rows on a busy host, and the longest update of an unrelated row below and above the copied ids.

| The reservation also covers | The consumer | The copy | Row below | Row above |
|---|---|---|---|---|
| Whole ranges | Upserts | 53 s | 10.8 s | 10.8 s |
| Whole ranges | Inserts | 1213 after 131 s | 19.5 s | 19.5 s |
| The keys above its last one | Upserts | 53 s | 0.6 s | 11.1 s |
| The keys above its last one | Inserts | 1213 after 133 s | 0.6 s | 16.5 s |

Both let the copy succeed beside upserts, but stall unrelated writers for whole attempts, also where it still fails. A retry cannot tell which kind of writer it lost to. Neither was kept, and the bug is open.
