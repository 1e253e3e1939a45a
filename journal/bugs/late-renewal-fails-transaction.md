# A late renewal of a schema lease failed a transaction

- **Found by** independent model testers: `first_write_fails_after_meta_outage` and `busy_host_expires_schema_lease`.
- **Symptom.** After an outage of meta, or on a starved CPU, a transaction got 1213 although no schema had changed.
- **Cause.** Only a new reference renewed an expired lease.
- **Fix.** Every check of a reference does. The renewal is conditional on the version being current, so no change can have relied on the expiry.
- **Test.** The first script and `TestExpiredLeaseOfCurrentVersionIsRenewed`.
- **`KILL` did not interrupt that renewal,** for up to 30 s, as a reader of the fix noted. The transaction client's callback has no context, so a transaction now keeps that of its running statement.
  A killed statement fails with 1317 and its transaction continues. A killed `COMMIT` rolls back, since no commit timestamp was accepted. `TestKillInterruptsRenewalOfExpiredLease` shows both.
- **Still open.** A lease that an index change has superseded, and that then expires, is not renewed. The change cannot tell a gateway that is starved for 10 s from a dead one, and may have gone on.
  `busy_host_expires_schema_lease` therefore still fails. Two further steps were not built: a renewal that is conditional on the lease's record, which helps only if the waiting change is later still, and a TTL that grows with the gateway's delays, which would lengthen every wait for a dead one.
  A second review found that no rule for leases can close this. A change may wait at most one TTL for an unreachable gateway, and cannot tell it from a starved one, so after that time the transaction's version is unusable.
  A growing TTL would break that bound. Only a commit that [derives its entries again](../index-changes-and-transactions.md#options) under the current indexes, and repeats itself after each expiry, would keep both promises. That was not built either.
