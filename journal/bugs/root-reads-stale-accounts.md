# Root read revoked privileges on another gateway

Found by the independent model tester of meta's fixes: `root_reads_stale_accounts`.

**Symptom.** While a meta node was paused, `mysql.user` showed root a privilege whose `REVOKE` had returned. The account itself was refused.

**Cause.** Root skips the lease on the accounts, so that it works without meta, and thus depended on a watch.

**Fix.** `SHOW GRANTS` and every statement that resolves the database `mysql` need that lease, for root too.

**Cost.** Those statements and `SHOW DATABASES` wait for meta.

**Test.** `TestRootReadsRevocationOnGatewayWithStalledWatch`.
