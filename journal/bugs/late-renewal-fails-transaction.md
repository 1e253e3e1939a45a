# A late renewal of a schema lease failed a transaction

- **Found by** independent model testers: `first_write_fails_after_meta_outage` and `busy_host_expires_schema_lease`.
- **Symptom.** After an outage of meta, or on a starved CPU, a transaction got 1213 although no schema had changed.
- **Cause.** Only a new reference renewed an expired lease.
- **Fix.** Every check of a reference does. The renewal is conditional on the version being current, so no change can have relied on the expiry.
- **Test.** The first script and `TestExpiredLeaseOfCurrentVersionIsRenewed`.
- **`KILL` did not interrupt that renewal,** for up to 30 s, as a reader of the fix noted. The transaction client's callback has no context, so a transaction now keeps that of its running statement.
  A killed statement fails with 1317 and its transaction continues. A killed `COMMIT` rolls back, since no commit timestamp was accepted. `TestKillInterruptsRenewalOfExpiredLease` shows both.

## A superseded lease

A lease that an index change had superseded, and that then expired, was still not renewed. Two analyses had concluded that no rule for leases can fix that, because a change cannot tell a starved gateway from a dead one.
A log of the renewals under `busy_host_expires_schema_lease` showed something else: meta itself answered nothing for up to 80 s at a time. The change can see that, since its own requests are as slow.

**Fix.** From cluster version 7, a retained lease ends when a waiter deletes its last key, and not at its expiry.

- A gateway extends it, also after the expiry, on the condition that its keys still exist. A check of a transaction waits for that. The timeout of an attempt doubles up to 30 s.
- A waiter deletes expired keys and lists again. It returns only after a list without any.
- A waiter whose own poll is late by 0.5 s or more postpones the deletion by eight times that delay, at most 10 s, and for at most 60 polls. Only index changes and switches do so.
- A renewal that meta does not answer in a minute is error 1205, like every other request to it, and no longer 1213 after 30 s.

**Safety.** G1 needs that no commit under an older version gets a timestamp after the waiter has returned.
Once the version is superseded, every write under the grant's prefix is conditional: a renewal on the version, and an extension on keys under that prefix. An empty prefix thus stays empty.
Every expiry that the gateway has adopted is at most the greatest one in etcd, and a waiter deletes a key only after a timestamp at or above its expiry. So when a waiter finds the prefix empty, all adopted expiries have passed, or the gateway has given the lease up.

| Hazard | Outcome |
|---|---|
| An extension between a waiter's list and its deletion | It has a new key, which the next list shows. |
| An extension is delayed, repeated or unanswered | It applies only while the listed keys exist. The next attempt lists the key that it has left. |
| A node of 23a1ea9f waits, and returns without that list | A lease is conditional only if the upgrade was finalized before its grant. Other leases keep [the earlier rule](../index-changes-and-transactions.md#safety), for which the new waiter is stricter than the old one. |
| Clocks and pauses | They decide only when a waiter deletes. |
| A recovered or old meta has a deleted key again | The gateways restart, and their transactions end. |

**Cost.** If meta is slow and a gateway is dead too, an index change waits up to 10 s after meta's last slow answer, and about two minutes if meta stays slow.

**Tests.** `slow_meta_expires_retained_lease`, `TestExpiredLeaseIsRetainedUnlessDeleted` and `TestGraceFollowsDelaysAndIsBounded`. The simulation's `late_lease_extensions` loses an entry without `retention_condition` or `lease_relisting`.
The latter needed a new fault, a delayed deletion: a late list alone now postpones the deletion, and passed 2,000 seeds without the safeguard.

**A wrong first version** limited the postponement to one minute, which a single outage used up, and failed the script at nice 15.

**Still open.** A gateway that alone is starved for 10 s, while meta answers promptly, looks dead, and a change may wait only one TTL for that. Only a commit that [derives its entries again](../index-changes-and-transactions.md#options) would avoid its 1213.
`busy_host_expires_schema_lease` can still cause that, and stays open. It passed once with this fix, and once each at nice 15 and 12, but its runs prove little: the code before the fix passed both of its runs too.
