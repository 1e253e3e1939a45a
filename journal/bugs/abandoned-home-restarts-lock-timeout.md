# An abandoned home restarted the lock wait timeout

- **Found by** an independent model tester, by reading. `abandoned_home_restarts_lock_timeout` reproduces it.
- **Symptom.** A forwarded write waited for a locked row, and its home died after 8 s. With `innodb_lock_wait_timeout = 10`, error 1205 came after 18 s (measured).
- **Cause.** The next home, or the sender, began a wait of its own.
- **Fix.** The request carries the time that the statement has spent at abandoned homes, and each attempt subtracts it. One second always remains, since a home may have stalled without waiting for a lock.
- **Rejected.** A deadline at the sender would also end a statement that waits for an unavailable range. A lower value of the variable would show in a statement that reads it.
- **Cost.** A field of the request. Statements are forwarded only within one release, so it needs no gate.
- **Test.** The script. It measures time, and so runs only with the slow ones.
