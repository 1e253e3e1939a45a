# A scan with LIMIT resolved abandoned locks one at a time

- **Found by** the independent model tester of fault histories.
- **Symptom.** A gateway died just after it had acknowledged an update of 30,000 indexed rows. `SELECT MIN(state)` and statements with `LIMIT 1` then failed with 1205 after 60 s.
- **Cause.** A scan reported only as many locks as it had rows left to return, and a locked deletion yields no row. Each round trip first waited 20 ms for the lock.
- **Fix.** A blocked scan reports up to 256 locks of the transaction that blocks it, also beyond its limit.
- **Rejected.** Reporting the locks of every transaction beyond the limit would make the scan depend on primary keys that it does not need.
- **Cost.** A blocked scan visits up to 256 more keys after each such lock.
- **Test.** `TestLimitedScanReportsLocksOfBlockingTransaction`, and the script `limited_scan_resolves_locks_singly`.
