# One `READ` lock aborted the holder of another, and 200 lockers stalled

- **Found by** the independent model tester of locks and accounts (`other_reader_aborts_lock_holder`; `many_table_lockers`
  was written from its report).
- **Symptom.** Another session's `UNLOCK TABLES` gave a holder's transaction 1213. Of 200 `WRITE` lockers, 70 took over 50 s,
  and among 200 `READ` lockers an unlock timed out. All three came with [the locks in the
  descriptor](table-locks-do-not-exclude.md).
- **Cause.** Every lock and unlock published a version by compare-and-swap, and every unlock woke all waiters.
- **Fix.** Readers share one lock in the descriptor and have one etcd key each, so only the first and the last publish.
  Expired readers are revoked together, once no live one remains. `WRITE` requests queue, and each watches its predecessor.
- **Rejected.** Deleting an expired reader's key while others live: the last of them would remove the lock without the
  revoked version that fences the expired one.
- **Tests.** `TestOtherReadersPublishNoVersion`, `TestWriteLocksAreGrantedInRequestOrder`.
  `TestExpiredReaderDoesNotShareLaterLock` covers the new expiry rule.
- **Cost.** A `WRITE` lock takes two more etcd requests. A dead gateway's queued request delays later ones for up to 10 s.
  Readers still overtake waiting writers.
