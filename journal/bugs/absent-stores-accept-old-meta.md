# Stores that had been down confirmed an old copy of meta

Found by the model review of the design: `absent_stores_undo_account_change`, and for drops `absent_stores_accept_old_meta`.

**Symptom.** `DROP USER` was acknowledged while two of three stores were down. Those two then confirmed a restored copy of meta, and the account logged in.

**Cause.** Without a live majority, [a change waited only for the live stores](clients-use-old-meta.md). They need not intersect the majority that confirms a history.

**Fix.** An account change, an import and any schema change is acknowledged only once a majority has synced a later position. The wait is the
statement's last step. In the catalog's publication it would also have blocked schema leases, table locks and the marks that precede `range recover`.

Two ways to a false majority were found by reading. A store that is presumed lost while no majority is alive now keeps counting. A report counts
towards the admission of a history for 3 s, no longer for the whole leadership, since a silent store may have continued under another history.

**Drops.** The first fix exempted them, because `remove-node` refuses a store whose ranges lack a quorum until they are dropped. An attempt to make them wait was discarded
when `DROP TABLE` did not return. That was the wrong conclusion: the removal needs the drop's effect, not its reply. A drop now takes effect at once, and returns when the stores
are back or removed. No earlier reply is sound, since the absent stores are in the state that they would have without the drop.

Both scripts had required the reply while the stores were down. They now start one store if the statement waits, require the reply then, and still expect the refusal of the copy.

[Added stores and changes of zones](replaced-disk-confirms-old-meta.md) are fixed separately. [Removed stores](removed-stores-confirm-old-meta.md) remain.

**Cost.** While [most stores](zone-loss-blocks-ddl.md) are down, such a statement takes effect but does not return; `cluster status` says why. Each schema change takes one more etcd write and sync.

**Tests.** `TestDropsTakeEffectButNothingIsAcknowledgedWithoutMajorityOfStores`, `TestPresumedLossDoesNotMakeMinorityAMajority`, `TestOldReportDoesNotAdmitHistory`.
