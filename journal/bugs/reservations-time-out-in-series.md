# Queued reservations timed out one after another

**Found by** the independent model tester of the transaction fixes. With 48 sessions updating 60 rows, beside 8 transactions on one of them, a single-row update took 18 s.

**Cause.** A regression of [the waiting state](reservation-deadlocks-with-transaction.md). Transactions pass waiting reservations, so each one in the queue waited its own 250 ms for row locks.

**Fix.** The 250 ms count from a reservation's start. After an older one it waits at least 25 ms. The script then has 367 bulk commits in 20 s instead of 55 to 68, and no statement above 3 s.

**Cost.** In that mix, 320 of 1,846 transactions got 1213. In `reservation_deadlocks_with_transaction`, 19 of 2,307 did.

**Test.** None: [the lock table](../lock-table.md) has no such timeout.
