# `accept-old-meta` undid the last removal of a store

A lead of the independent model tester of the fixes to meta, without a script: a store that was removed just before the cluster
stopped was listed as dead again after `accept-old-meta`.

**Cause.** The command repeats the removals in the stores' positions, but a removal entered the position only with the registry's next write,
and nothing waited for the stores.

**Failed fix.** Waiting for the position of the removal's own write left the test failing.

**Fix.** Like a schema change, a removal is acknowledged once the stores have synced the position of a further write.

**What remains.** A removal that leaves the history unconfirmed does not wait, since the stores get no position then.

**Cost.** One sync on every store per removal.

**Test.** `TestStoresAreAskedToPersistRemovalBeforeItIsAcknowledged`.
