# A reservation deadlocks with a transaction until a row lock expires

**Open.** **Found by** an independent model tester of the transaction fixes. It is a regression of [row reservations](bug-large-retry-starves.md).

**Symptom.** Eight clients update 3 of 60 rows in ascending order in a transaction, and two update 20 of them in autocommit mode.
Nothing committed for 5.6 and 6.6 of 15 s, in stalls of up to 1.9 s, with 165 and 175 commits. Without reservations that was at most 0.3 s, with 262 and 348 commits.
On a less busy host it was 12.6 s with 319 commits, against 1.4 s with 4,347 for the control, which updates 16 rows.

**Cause** (by reading). `lockSortedRows` keeps the row locks of earlier statements while it waits for a reservation, whose owner waits for those locks.
They expire after 100 round trips, at most 2 s.

**Fix.** None has been attempted. Letting lock holders pass a reservation [would starve it](bug-reservations-block-writers.md).
Reservations stay meanwhile: these stalls end by themselves, whereas a bulk update without a reservation failed after 120 s.

**Test.** The expected failure `reservation_deadlocks_with_transaction`.
