# An upsert from a query reported an existing id

**Found by** the independent model tester of applications. `INSERT ... SELECT ... ON DUPLICATE KEY UPDATE` that generated no id reported that of its last row. MySQL reports 0.

**Cause.** `GetResult` applied the rule of `VALUES`.

**Fix.** It reports 0.

**Test.** `TestGateway/write_results`.
