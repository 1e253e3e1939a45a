# Stores that had been down confirmed an old copy of meta

Found by the model review of the design: `absent_stores_accept_old_meta`.

**Symptom.** `DROP USER` was acknowledged while two of three stores were down. Those two then confirmed a restored copy of meta, and the account logged in.

**Cause.** Without a live majority, [a change waited only for the live stores](bug-clients-use-old-meta.md). They need not intersect the majority that confirms a history.

**Fix.** An account change, an import and any schema change but a drop is acknowledged only once a majority has synced a later position. The wait is the
statement's last step. In the catalog's publication it would also have blocked schema leases, table locks and the marks that precede `range recover`.

Two ways to a false majority were found by reading. A store that is presumed lost while no majority is alive now keeps counting. A report counts
towards the admission of a history for 3 s, no longer for the whole leadership, since a silent store may have continued under another history.

**What remains.** `DROP TABLE`, `DROP INDEX` and `DROP DATABASE` still wait only for the live stores, because `remove-node` refuses a store whose ranges lack a quorum
until they are dropped. The script now shows that case. Removing or adding stores while most are down also changes the majority without them. In each case, a store that has seen
the change refuses the copy. Waiting for every store after each reboot of meta would end both, but one dead store would then stop all SQL until an operator acted.

**Failed attempt.** In a build whose drops also waited for a majority, `DROP TABLE` did not return with two of three stores dead. That is the documented step before their removal,
so the change was discarded. A drop that returns without those stores leaves them in the state that they would have without it, so they cannot refuse the copy.

**Cost.** While [most stores](bug-zone-loss-blocks-ddl.md) are down, such a statement takes effect but does not return; `cluster status` says why. Each schema change takes one more etcd write and sync.

**Tests.** `TestOnlyDropsAreAcknowledgedWithoutMajorityOfStores`, `TestPresumedLossDoesNotMakeMinorityAMajority`, `TestOldReportDoesNotAdmitHistory`.
