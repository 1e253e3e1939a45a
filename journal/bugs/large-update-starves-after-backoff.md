# A large UPDATE starved after the backoff of its reservation

**Found by** an independent model tester of the transaction fixes. It is a regression of [the backoff](reservations-block-writers.md).

**Symptom.** An `UPDATE` of 20,000 rows ran while 8 clients each inserted a row and then updated it in a short transaction.
In five runs it failed twice with 1213 after 120 s, and otherwise took 37 to 58 s.

**Cause** (by reading). A whole-range reservation waits only for the row locks of its keys, so the holders of newer rows commit after its snapshot.
The first whole-range attempt therefore usually lost, and `escalateRetry` then ended the reservation.

**Fix.** The reservation ends after the second whole-range loss. The slowest `UPDATE` of each of three runs took 5.5, 3.4 and 3.1 s.

**Test.** `TestRowLocks`. [The lock table](../lock-table.md) has replaced this fix and its test.

**Cost.** A statement that always loses to inserts blocks its ranges for one more attempt per backoff round. An unrelated write waited at most 2.9 s in one run.
