# `accept-old-meta` undid the last removal of a store

A lead of the independent model tester of the fixes to meta, without a script: a store that was removed just before the cluster
stopped was listed as dead again after `accept-old-meta`.

**Cause.** The command repeats the removals in the stores' positions, but a removal entered the position only with the registry's next write,
and nothing waited for the stores.

**First fix.** Like a schema change, a removal is acknowledged once the stores have synced a position. That had to be the position of a further write.

**Under an unconfirmed history** the removal cannot wait, and the position that the confirmation persists could be the removal's own, which did not list it. A model found that by reading, and reproduced it in the registry.
A position now lists the removals of its own write.

**Argument.** The stores get no position before the confirmation, since it would replace their evidence against an old copy. No gateway or worker is served until they have persisted one, which now lists every earlier removal.
If meta is restored before that, a majority of the copy's stores has been down since the removal. That is [the case without a fix](removed-stores-confirm-old-meta.md).

**Cost.** One sync on every store per removal.

**Tests.** `TestStoresAreAskedToPersistRemovalBeforeItIsAcknowledged` and `TestFirstConfirmedPositionListsRemovalUnderUnconfirmedHistory`. The simulation never restores etcd.
