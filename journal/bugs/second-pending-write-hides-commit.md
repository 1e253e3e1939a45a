# A second pending write hid a commit from the validation

- **Found by** an independent model tester: `second_pending_write_hides_commit`. A gap in [the serial order](../serial-order.md), which no release has.
- **Symptom.** Two withdrawals each checked the total, and both committed. A deposit that had locked one of the rows meanwhile failed.
- **Cause.** The validation at the commit timestamp c read a locked row first without and then with its pending write. Between the two reads, that lock committed below c, and another one with the original value took its place. Neither read saw the version at c.
- **Fix.** The order is reversed, so the second read ignores every lock.
- **Safety.** The first read is a confirmed read at c, so a later lock commits above c, and ignoring it is right. If the lock of the first read commits up to c, that read has seen its value. Otherwise the second read sees the version at c. No clock, retry or resolver changes either.
- **Cost.** None.
- **Test.** `TestLaterLockHidesNoCommitFromValidation`, whose case `gap` covers the same two reads in check-then-insert, and the script, which orders its steps by pauses and so runs only with the slow ones.
  The scenario `replaced_locks` directs the same steps, and shows the write skew in its first seed without `pending_write_order`.
  `serial_order` did not notice the old order in 100 s: its rows never return to an earlier value.
