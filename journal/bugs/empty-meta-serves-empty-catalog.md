# Meta nodes on empty directories served an empty catalog

**Found by** the independent model tester of the build fixes, from a developer's observation. All meta nodes started on empty directories, as after a late mount. The stores exited,
but gateways answered 1049 for an existing database, and acknowledged a `DROP USER` that the return of the directories undid.

**Cause.** The nodes formed a new cluster, and a history without stores counted as confirmed.

**Fix.** Meta serves no gateway, worker or SQL command before one store has registered.

**Rejected.** Refusing only the clients that know another history would miss a gateway that has rebooted too.

**Cost.** In a new cluster, gateways and workers are not ready before the first store. A store that also starts on an empty directory completes a new cluster, which no node can tell from an intended one.

**Test.** `TestClientsWaitForTheFirstStore`.
