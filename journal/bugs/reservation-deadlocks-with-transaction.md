# A reservation deadlocks with a transaction until a row lock expires

**Found by** an independent model tester of the transaction fixes. It is a regression of [row reservations](large-retry-starves.md).

**Symptom.** Eight clients update 3 of 60 rows in ascending order in a transaction, and two update 20 of them in autocommit mode.
Nothing committed for 5.6 and 6.6 of 15 s, in stalls of up to 1.9 s, with 165 and 175 commits. Without reservations that was at most 0.3 s, with 262 and 348 commits.
On a less busy host it was 12.6 s with 319 commits, against 1.4 s with 4,347 for the control, which updates 16 rows.

**Cause** (by reading). `lockSortedRows` keeps the row locks of earlier statements while it waits for a reservation, whose owner waits for those locks.
They expire after 100 round trips, at most 2 s.

A `SERIALIZABLE` retry had the converse cycle: it requested row locks while it held its reservation.

**Fix.** A reservation is *waiting* or *active*. The holders of row locks pass a waiting one, so it blocks only younger reservations and
writers that hold nothing. An active one blocks every younger writer, but its owner requests no row lock. Neither can be part of a cycle.

Transactions that first lock another row could pass a waiting reservation [forever](reservations-block-writers.md), so it becomes active after 250 ms
despite row locks. It then admits no new holder, and its losses to the remaining ones count toward no escalation for 2 s.

**Rejected.** A timeout of 50 ms gave about three times as many errors 1213 in each mix below. Releasing all row locks before a wait was not tried:
every waiting transaction would lose the rows that it has already written to the next one.

The table has the commits in 10 s, with the errors 1213 in parentheses. It is one run each on three gateways, at a load average of 50 to 140 on 32 cores.

| Connections | 3bddb47 | Before | After |
|---|---|---|---|
| 8 transactions on 3 of 60 rows; 2 statements on 20 of them | 621 (977); 484 | 135 (60); 60 | 1,164 (12); 156 |
| 8 transactions on another row and then 2 of the 60; 1 statement on all 60; 2 on one | 1,326 (115); 31; 873 | 106 (146); 77; 120 | 2,158 (118); 59; 107 |
| The same with 1 of the 60, and 30 ms before `COMMIT` | 750 (534); 141; 1,359 | 522 (273); 218; 353 | 1,206 (194); 58; 120 |
| 32 transactions on one row; 1 statement on all 60 | 1,250 (39); 84 | 950 (50); 92 | 638 (56); 72 |

**Cost.** While transactions keep passing, the retry and the other writers of its rows wait up to 250 ms, as in the third mix.
A transaction that holds one of its rows for longer can get 1213, as it can from a first attempt. The protocol has three more fields.

**Test.** `reservation_deadlocks_with_transaction`. [The lock table](../lock-table.md) has replaced this fix and its test.
The script `reservation_deadlocks_with_transaction` had no stall, with 2,707 commits.
